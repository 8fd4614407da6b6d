# A late grant outlived its recall

Found by a model developer, in the Linux source, while fixing other recalls.

## How it showed

A Linux 6.12 host with `nconnect=2` lost the packets of one connection for 3 s during its first read of a file. Another host truncated that file
meanwhile. In 3 of 8 files, the first host's later O_DIRECT read returned zeros or another file's data, with no error.

## Cause

The server relied on referring calls to order a recall after a grant. Linux waits 500 ms for one, but `referring_call_exists` turns the timeout into 1,
and its callers test for a negative value. The recall therefore ran, found no layout, and was answered with NOMATCHING_LAYOUT. The server
released the layout, and the client then received and used it.

## Fix

NOMATCHING_LAYOUT releases nothing if the recall had referring calls and took 400 ms or more. The server advances the stateid, which the
client may have adopted, and repeats the recall.

## Test

`TestAnswerThatMayPrecedeAGrantReleasesNothing` in `internal/server/nfsd`.

## Cost

The conflicting request waits for the late reply. A host is fenced if that takes `lease_time`, or if all of its answers in that time take 400 ms
and it neither [returns the layout](../metadata/slow-link-fences-healthy-host.md) nor reuses the slot of its last layout request.

## What failed or was rejected

Waiting until the slot is reused needs no clock, but an idle client never reuses its higher slots.
