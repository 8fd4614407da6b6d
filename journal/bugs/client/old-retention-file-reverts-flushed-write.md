# A log of an earlier boot reverted a flushed write

Found by a model tester of earlier reports. With the runtime directory on a disk, a power loss left an old version of a log, which the agent replayed
over a later, flushed write.

## Cause

Nothing flushes a log, and it did not say in which boot it was written.

## Fix

The header of format version 3 holds a digest of the boot id, and recovery removes the log of another boot, as a reboot does on tmpfs. The names of
the sync markers depend on the boot too.

## Test

`TestRecoverRemovesTheLogOfAnEarlierBoot` in `internal/retention`.

## Cost

A new format version. Logs of versions 1 and 2 are still replayed, since an upgrade needs that.
