# A secondary of 0.4.0 keeps an unreadable, outdated copy with an equal CRC (open)

Found by a model tester.

**Symptom.** A block of 0.4.0 was corrupt on an upgraded primary. The secondary still ran 0.4.0, and could not read its outdated copy during the resynchronization.
It kept that copy, and a repair then gave it to the guest.

**Cause.** `fetchLastVersion` withholds the CRC only if the reply says `ReadFailed`, which 0.4.0 never does.

**Test.** The script `unreadable_stale_copy_with_equal_crc_is_kept --old-secondary`, as an expected failure.
