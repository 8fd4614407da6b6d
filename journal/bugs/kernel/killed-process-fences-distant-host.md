# A killed process fenced a host with a round trip of over 400 ms

It remained from [an earlier fix](killed-process-fences-healthy-host.md). The model that fixed the servers reproduced it on Linux 6.12, behind a delay of 450 ms.

**Cause.** A recall refers to each LAYOUTGET whose slot has not been used again, and only an answer within 400 ms proved that their replies had arrived.
An idle client reuses only its lowest slot, so every answer of a distant host was ignored.

**Fix.** `sa_highest_slotid` is exact evidence: Linux frees a slot after it has processed the layout. It counts only in a request that was sent after the
LAYOUTGET, which the reply to the previous request of its slot proves. That must be a sole SEQUENCE, since a killed process abandons others.
After a slow answer the server sends CB_RECALL_SLOT, which makes Linux send one.

**Test.** `TestSlowAnswerReleasesALayoutOnceTheSlotOfItsGrantIsUnused`, and the script `kernel/killed_process_fences_distant_host`, whose recall now takes 2.5 s.

**Cost.** One more callback per slow answer. A callback still needs a round trip of under 1 s.

**Rejected.** Subtracting a measured round trip from the answer's time: it can shrink between the two.
