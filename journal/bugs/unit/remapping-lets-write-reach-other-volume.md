# A write lands on another volume after an unreported remapping (in the fault model)

Known from the code or the design, and reproduced by a model.

**Symptom.** A third-party target maps a LUN to another volume without a unit attention. A guest's write is saved on its own volume in the end, but the other volume holds it too.

**Cause.** A SCSI command names its logical unit only by the LUN, so the initiator learns of the change from an INQUIRY after the write.

**Why it stays.** [No initiator can prevent it](unreported-remapping-reaches-other-volume.md): a check before the write can be outdated when the write arrives. A reservation does not help, since the other volume need have none, and COMPARE AND WRITE compares only the blocks that it writes, which two volumes can share.

**Test.** The script `remapping_lets_write_reach_other_volume`, as an expected failure.
