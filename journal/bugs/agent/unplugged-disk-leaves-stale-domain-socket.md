# A stale socket refused a domain's next QEMU

Found by a model tester of the guards.

## Symptom

A domain's only fencefs disk was unplugged. Its socket outlived the domain, and refused the next QEMU even after another `attach`.

## Cause

The hook skipped a domain whose XML had no fencefs path, and `attach` kept a socket that belonged to an exited process.

## Fix

The hook reports every release to a running agent, and ignores a failure. `attach` replaces a socket whose QEMU has exited.

## Test

`TestSocketOfAnUnpluggedDiskEndsWithItsDomain` in `test/agent`.

## Cost and rejected options

The release of any domain can wait 3 s for an agent that runs but does not answer.
