# A target's rollback kept a sector's CRC

**Found by** a model tester.

**Symptom.** A third-party target restarted on an old disk, and a guest read the old version of a sector that ended with its own CRC-32.

**Cause.** The host and the leader compared the CRC-32 of the last saved sectors.

**Fix.** The hosts' flush stamps (`internal/server/units/targetwait.go`) have replaced the leader's comparison, which fixed the script. The host's own comparison, which names the damaged files after an operator has trusted the disk, now uses a [keyed hash](../../decisions/checksums.md).

**Test.** `TestSavedSectorIsToldFromAVersionWithTheSameCRC`, and `third_party_rollback_with_equal_crc.py`, which reproduces on 0.4.0.

**Cost.** None.
