# An imported partial sector gave ENOSPC

Found by a model tester of earlier reports.

## Symptom

After the import of a file whose size was no multiple of 512, QEMU's writes to the last sector got `ENOSPC` in an empty pool.

## Cause

`image import` kept a size that `image create` refuses. QEMU rounds the size up, and the agent refuses a write beyond the end.

## Fix

The import pads the image with zeros to a whole sector. `image resize` repairs an image that an earlier release imported.

## Test

`TestImportAndExportKeepAFileSparse` in `test/cli`, which expected the unpadded size.

## Cost and rejected options

An export of such an image has up to 511 more bytes, as with `qemu-img convert`.
