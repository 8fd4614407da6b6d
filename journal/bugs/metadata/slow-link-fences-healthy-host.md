# A slow link fenced a healthy Linux host

Found by a model tester of the recent fixes. It was a regression of the fix for [late grants](../kernel/late-grant-outlives-recall.md), and was never released.

## How it showed

A host wrote a file from eight threads, and its NFS round trip then rose to 450 ms. Another host's write waited 10 s. The first host was
fenced although it had returned its layout, and its next write got EACCES.

## Cause

NOMATCHING_LAYOUT released nothing if the recall had referring calls and took 400 ms. A request stays a referring call until its slot is
reused, and an idle host never reuses its higher slots.

## Fix

Each slot records the stateids that its reply grants. A LAYOUTRETURN acknowledges those up to its sequence number: Linux has received them, or
discards them at its barrier. A slow answer is distrusted only while a grant is unacknowledged or a layout request is running.

## Test

`TestSlowAnswerReleasesOnlyAcknowledgedGrants` in `internal/server/nfsd`, and the script `kernel/slow_link_fences_healthy_host`.

## Cost

None, but one case remains, known from the code. A host that has discarded its last grant, as after a killed process, sends no return that
acknowledges it. It is still fenced if every answer for `lease_time` takes 400 ms and it does not reuse that slot.

## What failed or was rejected

A return cannot acknowledge later grants, because recent kernels answer a recall while a LAYOUTGET is outstanding.
Subtracting a measured round trip would let jitter release a layout that is in use.
