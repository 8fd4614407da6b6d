# `rotate-authority finish` succeeded and revoked nothing

Found by model testers of the guards and of the operator's tools.

## How it showed

Without `prepare` and `switch`, it printed every path and exited with 0.

## Cause

A directory without a rotation looked like one whose `finish` was interrupted, which must be repeatable.

## Fix

`finish` keeps the old authority as `authority.revoked.pem` until it has issued all credentials. Without that file it is out of order.

## Test

`TestRotateCertificatesAndRestartEveryNodeUnderLoad`.

## Cost

A completed `finish` cannot be repeated. `certificate rotate` does the same.
