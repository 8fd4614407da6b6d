# A restore still readmitted removed hosts

A model tester of the operator's tools found two cases: the host's name was added again before its recording unit was retired, or only a unit that the
restore left out had the record. Two more were known from the code: the removal of the last unit, and a leader that fails during `unit remove`.

**Cause.** Records were written only during the commands, and only for hosts that were still removed. The restore used only the logs of the units that it kept.

**Fix.** From cluster version 4 on, each unit's row lists the removals that its log lacks, and every leader works that list off. A new unit, the upgrade and a
restore fill it. The restore takes removals from every related log that it reads.

**Test.** `TestHostRemovalOutlastsTheLastUnitAndAReadmission`.

**Cost.** One record per removed host on each new unit, and on every unit at the upgrade. A restore can know of a removal only if it reads a unit that has been in service since.
