# A rejected append hung its file after a fence

A model tester of the connectors found it with an injected full disk. A fenced host's syncs, and its reads of saved bytes, got no answer.

**Cause.** The regrant of an append first zeroes the bytes beyond the size. The unit rejected that, and the client repeated its recovery indefinitely.

**Fix.** The records become rejected ones. They have no layout, so every later attempt to save or read them repeats the regrant first.

**Test.** `TestRejectedRegrantFailsOnlySyncsAndOverwritesNobody` and `TestRejectedRegrantSurvivesARecallAndARestart`.

**Cost.** A read of those writes failed like a sync, until [a later fix](rejected-append-is-unreadable-after-fence.md).
