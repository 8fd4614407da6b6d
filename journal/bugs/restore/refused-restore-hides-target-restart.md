# A refused restore hid the restart of a third-party target

Suspected by a model tester from the code, and then reproduced.

**Symptom.** While no leader ran, the target restarted and a restore was refused. The next leader saw no restart, so it did not wait for the writers that could show an old disk.

**Cause.** The restore registers a key to read the unit, as does `backup --server`. Each registration raises the PRgeneration that the restart has reset.

**Fix.** If the generation shows a restart, the restore leaves its key. A leader that finds that key, and has no session that outlasted it, assumes a restart. It removes the key afterwards.
Leaving the key always was tried first: `check` then reported stray keys, also on another cluster's unit.

**Cost.** One READ KEYS per login. A leader that dies during its own probe makes the next wait for the unit's writers.

**Test.** `TestRefusedRestoreHidesNoRestartOfATarget`.
