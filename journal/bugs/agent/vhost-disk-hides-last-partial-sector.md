# vhost-user hid the last partial sector of an import

Found by a model tester of the connectors.

## Symptom

A guest could not read the last 100 bytes of an imported file.

## Cause

virtio-blk has a capacity in sectors, and the image had a partial one.

## Fix

The import pads the image to a whole sector.

## Test

`TestImportAndExportKeepAFileSparse` in `test/cli`.

## Cost and rejected options

An image that an earlier release imported, or that a Go program created with such a size, still needs `image resize`.
