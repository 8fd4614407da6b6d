# A conversion drained onto a degraded unit

**Found by** a model tester.

**Symptom.** `unit convert` moved mirrored images to a pair with one current copy, whose loss then lost them.

**Cause.** The conversion compared the declared replicas, and only at its start. The preference for healthy homes in `getPlacementScore` already passes the script, but still used a degraded unit if it was the only one or held a part of the image. So did a plain drain, a rebalancing after its check, and the spill of a full unit.

**Fix.** Each batch of any relocation checks its targets in the state machine (`checkKeepsCopies`), and waits while they would have fewer current copies. A spill prefers units with as many copies.

**Test.** `internal/metadata/copies_test.go`, and `conversion_drains_onto_degraded_unit.py`, which reproduces on 0.4.0.

**Cost.** A drain or `image relocate` waits while all of its destinations are degraded.
