# Full secondary cannot receive holes (open)

A model tester found it in 0.4.0.

**Trigger.** A `ring` secondary's disk fills, and guests then write regions that it has never had.

**Symptom.** It never rejoins, even after every image is deleted.

**Cause.** The catch-up sends holes in address order, and the secondary charges a hole in a new region as a first write, so it fails before the holes that would free space.

**Test.** The script `full_secondary_cannot_receive_holes`.
