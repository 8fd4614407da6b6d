# The NBD guest of a replaced image hung after its agent had restarted

Found by a model tester of the fixes. The image was replaced by force while the agent was dead, and the guest's write then got no answer.

**Cause.** [The failing export](revoked-nbd-guest-hangs-after-agent-restart.md) was served only for a revocation by the servers.

**Fix.** It is served after every permanent failure to resume, as over vhost-user.

**Test.** `TestNBDGuestOfAReplacedImageGetsErrorsAfterARestart`.

**Cost.** None.
