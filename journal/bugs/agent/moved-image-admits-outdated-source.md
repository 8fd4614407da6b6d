# `image move` admits a source whose destination has run the guest (open)

Known from the code or the design, and reproduced by a model.

**Symptom.** A destination saves a block and ends. After `image move --force`, the source overwrites that block from its outdated memory.

**Cause.** The command exists for [a destination that wrote before its migration failed](failed-migration-leaves-source-read-only.md). Over NBD, those writes look like those of a running guest.

**Why it is open.** Only the operator knows whether the guest ran. No fix was attempted when the script was written.

**Test.** The script `moved_image_admits_outdated_source`, as an expected failure.
