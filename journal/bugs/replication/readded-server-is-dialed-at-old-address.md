# A server that was added again under its name never joined

Found by a model tester of the operator's tools.

**How it showed.** A dead server was removed, and a spare machine was added under its name. The spare stayed a learner. If the removed machine booted, it became a voter again.

**Cause.** The peers that a server reads at its start override the replicated addresses, so that a cluster can be renumbered. The others therefore kept dialing the removed machine.

**Fix.** When a running server applies the addition of a member, and its configured address for that name is the one that was removed, it takes the added one.
An entry that is replayed at the start changes nothing, since the configuration may be newer.

**Test.** The script, also with `--old-machine-returns`, and `TestServerIsAddedAgainAtAnotherAddress`.

**Cost.** None.

**Remaining.** A server that learns of the change from a snapshot, or restarts on its old `config.toml`, dials the old address until it restarts on the new file. Cluster version 8 [ends that](removed-machine-disrupts-readded-server.md).
