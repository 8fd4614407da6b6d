# --force did not end the writers of a shared image

A model tester of the operator's tools found it. After `image import --overwrite --force`, a guest kept saving writes into the unlinked old file.
After a forced shrink it grew the image again.

**Cause.** `--force` revoked attachments, which a shared image does not have, and the rename left the replaced file alive for its opens.

**Fix.** From cluster version 3, `--force` recalls every layout of a shared image and makes its opens read-only, and a forced rename deletes its
target at once.

**Test.** `TestForceEndsTheWritersOfASharedImage`.

**Cost.** A forced command waits for the recall, or for the fence of a silent host.

**What failed.** Deleting the opens passed the script, but not the test: a client takes a bad stateid for a fence, and renewed its key for ever.
