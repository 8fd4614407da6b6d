# A conversion empties the peer of a machine in maintenance, or of a failed disk (open)

Found by a model tester.

**Symptom.** `machine maintenance enter` succeeded during `unit convert`. The conversion then made that machine the primary and emptied the other replica, so
the guest hung when the machine stopped. After `disk fail` without a free slot, it left the unit's only copy on the failed disk.

**Cause.** `advanceConversion` checks neither the maintenance nor the disk of the replica that remains.

**Test.** The script `conversion_empties_peer_of_machine_in_maintenance`, also with `--failed-disk`, as an expected failure.
