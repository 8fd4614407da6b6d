# A long outage of an agent let a deferred replay revoke its tool

Found by a model tester who reviewed earlier fixes. A dead guest's replay waited for a tool on another host. That host's agent was down for longer than
`idle_fence_timeout`, the replay ran, and the live tool could not reconnect.

**Cause.** `mayBeLive` took a candidate whose client had expired for ended.

**Fix.** From cluster version 4, such a candidate defers the replay, unless it was released after its close. The release records that by clearing
`Attachment.Instance`. Otherwise a Go program with a named `Owner` that had closed the image and exited would defer it permanently.

**Test.** `TestReplayWaitsForAnExpiredToolUnlessItHasClosed` in `client`.

**Cost.** If the tool's client never returns, the dead guest's unsynced writes wait until the next writer takes the image, which drops them.
