# Rejected writes were dropped at a close or a recall

Found by a model tester of earlier leads. A write that a full disk had rejected was gone once the guest had closed the image, or another host had
written any block of a shared image.

## Cause

A close and a recall both needed an empty log, and dropped the records to get one.

## Fix

A close passes the records to a draining File, which retries until they are saved or another attachment takes the image. A new open by the same owner
adopts them. A recall of other ranges is answered at once. A recall of their ranges makes the client retire its key, which turns its layout into a
claim, so that only records that are then overwritten are dropped.

## Test

`TestRejectedWritesOutlastTheirFile` and `TestRecallDropsOnlyOverwrittenRejectedWrites` in `client`. The test that expected a close to drop them now
expects that of `Client.Close` without a retention directory.

## Cost

While such writes remain, the next open of the image waits 7.5 s, and deleting it needs `--force`. A retired key delays the other files of the host
briefly.
