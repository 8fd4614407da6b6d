# Grants of about 200 images on a silent machine stall their host's other files

Known from the code or the design, and reproduced by a model.

**Symptom.** A follower and a unit fall silent as 224 images of one host request extents on that unit. A first write on another unit then waits.

**Cause.** Each blocked image keeps at least one slot of the host's session, so this many take all that may wait.

**Fix.** Beyond the 256 calls of [the earlier fix](../metadata/silent-machine-stalls-files-of-other-units.md), the files with the same set of units have at most 32 more. The others wait without a slot.
That fix had rejected a share per unit, because only the reply names the unit, but a writable open now fetches its file's units for its logins.

**Cost.** None below 256 calls. Beyond them, 32 images of a unit get extents at a time.

**What remains.** Silent units under six different sets still take all slots, as do files that are open only for reading, and a Linux mount.

**Test.** `TestExcessCallsAreLimitedForEachSetOfUnits`, and the script `many_blocked_images_stall_other_units`.
