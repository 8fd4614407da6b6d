# import-diff accepted a base on a trusted old disk

A model tester found it.

**Symptom.** After `recover --apply` had trusted an old disk, its snapshots could have other data than their copies, and an incremental backup was accepted.

**Cause.** They kept their content ids. After a server's old disk was trusted, a new snapshot could also get the id of a lost one.

**Fix.** The snapshots of a unit get new ids before the operator's word admits its disk, or removes its other replica. An id now also depends on its time.

**Cost.** After such a recovery the next incremental backup needs `--trust-base` or a full stream, even if the disk was current.

**Test.** `TestTrustingADiskRenewsTheContentIDsOfItsSnapshots`.
