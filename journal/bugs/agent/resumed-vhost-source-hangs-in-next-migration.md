# A resumed vhost-user source hung at the start of its next migration (cause not proven)

`TestVhostUserMigrationSurvivesFaults` showed it once, on release 0.3.0. It passed in the 12 runs that followed, and did not hang in 10 more with 8 round trips, of which 2 reached a timeout of 8 minutes in their last.

**Symptom.** The source's agent and its keeper were killed in a migration, the destination was revoked, and the source resumed and made progress under a new agent.
After the next destination had attached and the migration had begun, the guest's journal thread stayed blocked for the remaining 10 minutes. The agents and the servers logged nothing, and no write is known to be lost.

| Candidate | Evidence |
|---|---|
| The emulator omits the guest's memory barriers. With event indices, one reordering loses a kick or an interrupt for good | QEMU before 8.1 does that under TCG with `-smp 1`. In a store-buffering test across `mfence`, both sides missed the other's store in 159,178 of 18 M rounds, and in 0 of 20 M with `-smp 1,maxcpus=2` |
| One request stays in the client, and blocks a ring that completes in order | By reading, each write that waits for a flush gets one before its event ends, or from the recovery that takes over its batch. `TestEveryRequestCompletesWhileDestinationsJoin` races bursts against joins and fences: no hang in 200 rounds under the race detector |
| The agent closes the connection of a guest that seems paused, and QEMU 7.2 loses its handlers | It does so only while the guest has made no request on that connection, and this one had made progress. `TestOnlyAPausedVhostUserGuestIsMadeToReconnect` checks that, and the agent now logs each such close |

**Change.** The test guests run with `-smp 1,maxcpus=2`. The test then passed once with 2 round trips and twice with 8, which says little about so rare a hang.

**If it recurs**, the failed test logs each agent's goroutines and the four indices of each ring, and the agent has logged one of these after 30 s:

| The agent's log | Meaning |
|---|---|
| `a ring has untaken requests` | A lost kick, unless requests are pending too |
| `requests have not completed` | The client has the request |
| Neither, and the available and used indices are equal | A lost interrupt |

The test reads the indices from the guest's memory, because `x-query-virtio-queue-status` stops the ring.
