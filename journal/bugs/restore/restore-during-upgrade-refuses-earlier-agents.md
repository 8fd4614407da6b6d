# A restore during an upgrade refuses the agents of 0.4.0 (open)

Found by a model tester.

**Symptom.** The servers and units ran this release, and an agent ran 0.4.0. After a plain restore, the cluster rose to version 8 and refused that agent. No data was lost.

**Cause.** A restore deletes every client, so `ListHostsOfOlderClients` is empty, and the leader raises the version before the agents reconnect.

**Possible fix.** The leader keeps the version for the first `idle_fence_timeout` of a restored history.

**Test.** The script `restore_during_upgrade_refuses_earlier_agents`, an expected failure.
