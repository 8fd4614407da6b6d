# Grants of about 200 images on a silent machine stall their host's other files (open)

Known from the code or the design, and reproduced by a model.

**Symptom.** A follower and a unit fall silent as 224 images of one host request extents on that unit. A first write on another unit then waits.

**Cause.** Each blocked image keeps at least one slot of the host's session, so this many take all that may wait.

**Why it is open.** [The earlier fix](../metadata/silent-machine-stalls-files-of-other-units.md) raised the number, and lists the rejected alternatives. No further fix was attempted.

**Test.** The script `many_blocked_images_stall_other_units`. The grants must be logged before the silence is noticed, so CI only requires it to run.
