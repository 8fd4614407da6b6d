# File.Truncate shrank an image under its reader

A model tester found it.

**Symptom.** The reader got `EINVAL`, and zeros after a regrowth.

**Cause.** SETATTR checked only the ownership.

**Fix.** It fails with `NFS4ERR_FILE_OPEN` while another client reads the image.

**Cost.** None.

**Test.** The script `truncation_shrinks_image_under_reader`, and `TestTruncationOfAnImageIsRefusedBesideAReader`.
