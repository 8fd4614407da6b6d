# A path that dropped large packets hung writes

A model tester of the project's records found it. Writes hung for as long as the fault lasted, with a healthy `status` and no log record.

**Cause.** Logins and pings are small, so every failure detector passed.

**Fix.** Ported from 4f7b2f8, without its warning in `status`. A dial has one full segment echoed. It clamps the MSS if only smaller segments return, and fails
if none do, so that the path counts as cut. A Raft connection ends once its data has been unacknowledged for 2 s.

**Test.** The `Large...` cases of `TestGuestsContinueThroughAPartialPartition`.

**Random faults.** Seeds 23-44 of the runs in `bugs/replication/leader-cut-from-hosts.md` passed. They used a loopback MTU of 9,000, since the default is too large to be probed.
An independent black-box checker found no violation, error or hang in 177 faults, among them cuts, lossy links and hung disks.

**Cost.** A second connection and three round trips per dial. A node of an older release echoes nothing, which delays a dial by up to 250 ms. A dial precedes
any knowledge of the cluster version, so the probe does not depend on it.
