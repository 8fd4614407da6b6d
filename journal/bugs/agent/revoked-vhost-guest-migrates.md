# A revoked vhost-user guest migrated and took the image

Found by a model tester of guests.

## Symptom

A revoked copy of a guest was migrated while its successor was idle after an agent restart, or had shut down. It took the image, and none of the successor's 20 synced files remained.

## Cause

The handoff compared only the UUID, which all copies of a guest share. Nothing tied a destination to its real source.

## Fix

Each orderly stop has a fingerprint: a hash of the used rings, which only the device writes and which move with the guest's memory. The destination fetches it from the holder, or from
the record of the holder's end, and serves only rings that have it or have been reset. An idle holder has no stop to confirm.

## Test

`TestRevokedVhostUserGuestCannotMigrate` in `test/agent`.

## Cost and rejected options

Eight bytes per image, from cluster version 3. Two copies with equal ring addresses, contents and counts modulo 65,536 are not told apart. A random token in the ring would be
exact, but the virtio specification leaves the device no spare field. Refusing destinations while a revoked copy exists would have blocked the successor's own migrations.
