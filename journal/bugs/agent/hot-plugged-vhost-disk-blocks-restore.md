# The hook refused a path that attach had printed

Found by a model tester of the guards.

## Symptom

A domain with a plugged-in vhost-user disk of a long name could neither migrate nor start after a save. Nor could one with an NBD disk without an export name.

## Cause

`attach` hashes such a name, and the hook took the image only from a plain vhost-user path or an export name.

## Fix

The hook parses every path that `attach` can print, for both protocols. The agent finds a hashed name in the list of images.

## Test

`TestHookAcceptsEveryPathThatAttachPrints` in `test/agent`. `TestAmbiguousDisksAreRefused` now uses a path that names no image.

## Cost and rejected options

One listing of the images per hashed disk at a start.
