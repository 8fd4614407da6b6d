# A conversion empties the peer of a machine in maintenance, or of a failed disk

Found by a model tester.

**Symptom.** `machine maintenance enter` succeeded during `unit convert`. The conversion then made that machine the primary and emptied the other replica, so
the guest hung when the machine stopped. After `disk fail` without a free slot, it left the unit's only copy on the failed disk.

**Cause.** `advanceConversion` checks neither the maintenance nor the disk of the replica that remains.

**Fix.** A conversion waits while the replica that would remain is on a failed disk or in maintenance, and the command that begins its epoch refuses that too. A slow disk's handover and
eviction had half of that check, and now share it. A slow replica therefore stays in sync beside such a peer.

**Test.** The script `conversion_empties_peer_of_machine_in_maintenance`, also with `--failed-disk`, and `TestOptionalEpochLeavesNoOnlyCopyOnAFailedDisk` in `internal/metadata`.
