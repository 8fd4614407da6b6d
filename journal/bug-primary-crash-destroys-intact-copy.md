# Open: a crashed primary with a damaged table destroys the intact copy

**Found by** the model that fixed `bug-pair-restart-destroys-intact-copy.md`.

**Symptom.** The primary saves a write while its secondary is down, is killed, and has one zeroed table sector. The resynchronization loses that
sector's 256 blocks on both replicas.

**Cause.** The crash loses the record of changed blocks, and the damage loses their checksums. Nothing proves that the secondary has their last
version.

**Fix.** None. `bug-pair-restart-destroys-intact-copy.md` covers orderly restarts, and crashes without a write in between.

**Test.** The script `primary_crash_destroys_intact_copy.py`.

**Cost.** None.

**Rejected, and what remains.** Accepting the copy unproven could return old data. Never finishing the resynchronization would leave the whole unit
with one copy. A write-intent bitmap on disk would fix it; there was no time to build one.
