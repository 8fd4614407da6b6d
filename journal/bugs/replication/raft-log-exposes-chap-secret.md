# Any local user could read a CHAP secret from the Raft log

A model tester of the guards found it, on a server whose data directory was the root of a file system and so had mode 0755.

**Cause.** Pebble creates its directory with mode 0755 and its files with 0644. Only the data directory's own mode protected them.

**Fix.** The server sets `log/` to 0700 at every start. The snapshots, the unit store and the runtime directories were created that way already.
Changing the mode of the data directory was rejected, since it is the operator's.

**Test.** `TestOnlyItsOwnerCanReadTheLog`.

**Cost.** None.
