# A silent unit delays the takeover of an image on another unit (open)

Known from the code or the design, and reproduced by a model.

**Symptom.** A host and an unrelated unit pause together. The takeover of that host's image takes over 10 s in place of about 2 s.

**Cause.** The leader waits up to one lease for every unit in service to confirm the preempt.

**Why it is open.** Every unit in service must preempt a key before its ranges are granted again, so a shorter wait would weaken the fence. No fix was attempted when the script was written.

**Test.** The script `silent_unit_delays_fence`, as an expected failure.
