# Four misleading or missing messages

A model tester of the operator's tools listed these without scripts.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a unit's `size` was raised, the advice of `init` to change it back stopped the unit. A restore from a backup without that unit would also miss its reuse log | The store grew at its next start, and cannot shrink | A unit that has joined a cluster refuses to grow | `TestUnitRefusesToGrowInACluster` |
| `init` accepted a new `runtime_directory` silently, and the agent then refused a guest with an unsynced write | Only the data directory was compared | `init` says to move the files | `TestUnsupportedChanges` |
| After a restore on every server, `recover` said to start servers that ran | A server of another history counted as absent | It says to move those directories aside first | `TestDiagnoseServers` |
| A replica of an earlier release joined an upgraded cluster unnoticed | Releases were compared only until the version rose | `status` names it | `TestStatusNamesAReplicaOfAnEarlierRelease` |

**Cost.** A unit whose `size` is raised does not start until that is undone. One that has grown already keeps its size, and needs a backup that has it.
Refusing the earlier replica was rejected: it speaks the same protocol, and is a second copy.
