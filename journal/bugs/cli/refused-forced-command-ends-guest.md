# A refused forced command still revoked the guest

A model tester found it.

**Symptom.** `image delete`, a shrink or a rename with `--force` failed because of a snapshot, but the guest had lost the image.

**Cause.** The revocation was committed before the change was checked.

**Fix.** The leader first applies the change to a copy of the state.

**Cost.** None. A snapshot that is taken during the revocation can still refuse the command.

**Test.** The script `refused_forced_command_ends_guest`, and `TestUsers/RefusedForcedCommandRevokesNobody`.
