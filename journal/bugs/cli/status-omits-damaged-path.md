# `status` omitted a relayed path, and one that drops large packets

A model noted it with the fixes for [partial partitions](../replication/leader-cut-from-hosts.md). Guests continued, so only a log on some other machine showed the fault.

**Cause.** Only the relay, or the node that dialed, knew of the path.

**Fix.** A dialer reports a limited path to its listener every 5 s, as a probe of one byte. Units add those reports to their status. From cluster version 4,
servers add them and their tunnels to the greeting of their Raft connections. `status` lists them as warnings.

**Test.** `TestStatusNamesADamagedPathUntilItIsRepaired`.

**Cost.** Two optional JSON fields. A warning outlasts the repair by up to 20 s. A report is not authenticated, and can name only its sender's address.
