# `snapshot spread` of a striped image leaves a clone

Found by a model tester.

**How it showed.** The command failed with "a striped image is spread over all units", and left a clone with a snapshot.

**Cause.** The clone inherits the placement, and only the third step, its relocation, checked that.

**Fix.** `FindSpreadStep` refuses a striped snapshot before the first step. It has no cost.

**Test.** `TestSpreadOfStripedSnapshotCreatesNoClone`.
