# A block copy of a large disk erases its source after a reconnection

Found by a model tester. Release 0.4.0 has it too.

**Symptom.** `blockdev-mirror` copied a raw disk of 40 GiB onto its own image. The agent was killed with the job's first requests unanswered, or after it had refused a job that was then resumed.
The job erased the image, or its later parts, and reported no error.

**Cause.** The guard inspects only the first modification of a raw connection, and expects a job's at offset 0. QEMU has 16 zeroings of 2 GiB in flight, and a new connection can begin with any of them.
That has `RiskChunk`, which `checkOtherNodes` passes, although the node is suspect and its source is present.

**Fix.** Beside a suspect node, any zeroing of 64 KiB or more of a raw image counts as an erasure (`Inspector.ClassifyResumed`). Writes keep their risk, so no further write of a guest is refused.

**Cost.** If a QEMU has a second writable node that has never written, and its disk begins a new connection with such a zeroing, that connection's modifications fail.

**Test.** `TestAnyZeroingOfAResumedJobIsAnErasure`, and `test/reproductions/testdata/resent_zeroings_of_block_copy_erase_large_disk.py`, also with `--resume`.
