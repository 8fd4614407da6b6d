# A failed migration leaves its source unable to write (open)

Known from the code or the design, and reproduced by a model.

**Symptom.** A destination writes and ends. The source gets `EPERM` until `image move --force`.

**Cause.** The destination's first write took the image, and nothing shows whether it ran the guest.

**Why it is open.** Returning the image without a command [could corrupt it](moved-image-admits-outdated-source.md). No fix was attempted when the script was written.

**Test.** The script `failed_migration_leaves_source_read_only`, as an expected failure.
