# `import-diff` ignores the stream's sector size in an existing image (open)

A model tester found it.

**How it showed.** The backup of an image with 4,096-byte sectors began as a raw copy, and took a difference with `--trust-base`. The image that was restored from it had the right bytes, and 512-byte sectors.

**Cause.** Only `createImage` reads the stream's `SectorSize`. `updateImage` does not compare it with the image's.

**Test.** The script `import_diff_ignores_sector_size`.
