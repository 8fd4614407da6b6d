# Hosts refuse a restore that is repeated from another unit (open)

Found by a model tester.

**Symptom.** A restore had found only a removed unit. As `fencefs recover` advises, the operator stopped that unit and repeated the restore with the present one.
The cluster was healthy and had all images, but every running host refused its leader, also after a restart of the agent. `status` advises their reboot; `recover` says that nothing waits.

**Cause.** The hosts had adopted the history of the first restore. The second reads no disk of that history, so `survey.Config.Begin` omits it from the predecessors, and `checkHistory` in `nfsclient` refuses the leader.

**Possible fix.** The restore takes the history that it replaces from the operator, or from the stopped server's data directory.

**Test.** The script `repeated_restore_from_other_unit_stalls_hosts`, an expected failure.
