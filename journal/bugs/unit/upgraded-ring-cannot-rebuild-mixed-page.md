# An upgraded ring could not rebuild a table page with many overwritten blocks

Found by a model tester. It is a regression of the [keyed checksums](../../decisions/checksums.md).

**Symptom.** A `ring` store of 0.4.0 was partly overwritten after its upgrade, and lost both copies of a table page without a mirror in sync. That 1 MiB gave `EIO`, although its data was intact.

**Cause.** The rebuild must know each block's function, and its search covers 44 blocks.

**Fix.** The sweep notes the blocks written since the upgrade in the file `keyed-blocks`. The rebuild tries that mix first, and the directory's digest verifies it.

**Cost.** Only on such a store: one or two system calls for each swept page, and 32 bytes for each MiB. At first the file was [not synced](crash-drops-keyed-blocks-hint.md).

**Test.** `TestUpgradedStoreRebuildsAPageWithBothFunctions`.
