# Adding the first own unit erased the marks of third-party units

A model tester of the fixes found it. A server was reverted to before that `unit add`. A saved block on the third-party unit then read as zeros.

**Cause.** [Stamps carried marks](../replication/reverted-server-undoes-rename.md) only while there was no other unit. The only mark was then on a unit that the reverted log did not list.

**Fix.** A third-party unit that has a mark keeps taking marks. The test still failed with only that, because it added the unit before the
first stamp, so `unit add` now waits for witnesses first.

**Test.** `TestServerHealsAfterARevertToBeforeTheFirstOwnUnit`.

**Cost.** In such a cluster, replies can still wait for a stamp while a server is down.
