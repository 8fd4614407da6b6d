# `import-diff` ignores the stream's sector size in an existing image

A model tester found it.

**How it showed.** The backup of an image with 4,096-byte sectors began as a raw copy, and took a difference with `--trust-base`. The image that was restored from it had the right bytes, and 512-byte sectors.

**Cause.** Only `createImage` reads the stream's `SectorSize`. `updateImage` does not compare it with the image's.

**Fix.** `updateImage` refuses a stream whose sector size differs from the image's. A stream of an image with 512-byte sectors has none, like Ceph's, so any image accepts it.

**Tests.** `TestRestoredImageKeepsItsSectorSize`, and the script `import_diff_ignores_sector_size`.
