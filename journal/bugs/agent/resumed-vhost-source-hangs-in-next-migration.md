# A resumed vhost-user source hung at the start of its next migration (open)

`TestVhostUserMigrationSurvivesFaults` showed it once, on release 0.3.0. It passed in the 12 runs that followed, and did not hang in 10 more with 8 round trips, of which 2 reached a timeout of 8 minutes in their last.

**Symptom.** The source's agent and its keeper were killed in a migration, the destination was revoked, and the source resumed and made progress under a new agent.
After the next destination had attached and the migration had begun, the guest's journal thread stayed blocked for the remaining 10 minutes. The agents and the servers logged nothing, and no write is known to be lost.

**Cause.** Unknown. No stack of the agent was taken, and it is not known whether earlier releases have it.

**Why it is open.** It was seen after the last fixes, and no fix was attempted. The test is unchanged, so it can fail again.

**Test.** That test; there is no expected failure, because the hang did not repeat.
