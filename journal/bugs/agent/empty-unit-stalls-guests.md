# The guests of a unit on an empty disk wait without an error (open)

Known from the design, and reproduced by a model.

**Symptom.** Reads and writes wait until the right disk returns or the unit is given up.

**Cause.** The unit is quarantined, and clients treat a quarantine as an outage.

**Fix.** It is the cost of [another fix](../unit/unmounted-unit-disk-fails-guest-requests.md). Nothing tells a lost disk from one that is not mounted yet, and errors for the latter were the worse bug.

**Test.** The script `empty_unit_stalls_guests`, as an expected failure.
