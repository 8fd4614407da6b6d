# Overloaded unit stalls guests of other units (open)

A model tester found it in 0.4.0.

**Trigger.** Such a burst makes a host's login at that pair fail.

**Symptom.** The host's guests on other units stall for 2-6 s.

**Cause.** `recordLoginFailure` retires the host's one key, and its files on every unit then wait for the overloaded pair's preempt. One run of the present code had no fence, and so no stall, but no fix is known to have removed the cause.

**Test.** The script `overloaded_unit_stalls_guests_of_other_units`.
