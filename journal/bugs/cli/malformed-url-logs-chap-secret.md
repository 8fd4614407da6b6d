# A malformed URL put a CHAP secret in the leader's log

Found by a model tester, who ran `unit add` with malformed URLs.

**Cause.** `iscsi://USER%SECRET/TARGET/0`, without `@HOST`, parsed with the credentials as its host, and the error of the dial repeated that.

**Fix.** Neither a host nor a target may contain `%` or `@`, except in the zone of an IPv6 address. The refusal does not repeat the URL. It has no cost.

**Test.** `TestParseUnitURL` in `internal/server/units`.
