# `host add` accepted unusable values

A model tester of the guards found it: an initiator name of 60,014 bytes, which no login can have, and through the admin API an empty network.

**Cause and fix.** `StockHost.Validate` checked neither, and now checks both.

**Test.** The refusals of `host add` in `test/cli/host_test.go`.
