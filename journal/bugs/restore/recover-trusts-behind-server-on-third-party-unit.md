# `recover` continued from a server that was behind, on a third-party unit

A model tester of the tools found it. Two servers lost their disks while the third was behind, in a cluster with only a third-party unit. After
`recover --apply` the cluster was healthy, but saved writes read as zeros, and a new image held another guest's data.

**Cause.** The unit held no mark, so nothing showed that the trusted log was old.

**Fix.** Such units [take marks](../replication/reverted-server-undoes-rename.md). The servers now stop until a restore, as they do with other units.

**Test.** `TestStoredMarkIsFoundBeyondUncountedRecords`, `TestRevertedServerHealsWithOnlyAThirdPartyUnit`.

**Cost.** None beyond that fix's.
