# The last sector of 4,096 bytes can be unreadable

A model tester found it.

**Symptom.** After an import of 8 MiB and 1,536 bytes with `--sector-size 4096`, the guest gets `EIO` for the last 1,536 bytes.

**Cause.** An import pads to 512 bytes, and no command compares the size with the sector size.

**Fix.** A creation, resize, truncation or import that would leave a partial sector is refused. It was in no release.

**Test.** `test/reproductions/testdata/partial_large_sector_is_unreadable.py`
