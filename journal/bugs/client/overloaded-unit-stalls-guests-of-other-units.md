# Overloaded unit stalls guests of other units

A model tester found it in 0.4.0.

**Trigger.** A [burst](../unit/write-burst-from-many-hosts-causes-replay-storm.md) makes a host's login at one pair fail.

**Symptom.** The host's guests on other units stall for 2-6 s.

**Cause.** `recordLoginFailure` retires the host's one key, and its files on every unit then wait for the overloaded pair's preempt.

**Fix.** The session no longer ends, so there is no login. A login that the unit has authenticated never costs the key. The cost is that of the burst's fix.

**Test.** The script `overloaded_unit_stalls_guests_of_other_units`, and the tests of the burst.
