# The current save of a vhost-user guest without rings is refused

Known from the code or the design, and reproduced by a model.

**Symptom.** A paused guest is reset, saved and restored. The agent takes it for outdated, and it cannot use its disk.

**Cause.** The guest starts new rings, which have no fingerprint. An outdated guest that wakes from a suspend to RAM looks the same.

**Why it was open.** It is the cost of [refusing that guest](suspend-to-ram-admits-outdated-save.md). No further fix was attempted.

**Test.** The script `vhost_save_without_rings_is_refused`.

**Since 0.4.0** a managed save [needs no rings](../../decisions/saved-memory.md). Any other save needs `image allow-restore`, which the script now runs, so that refusal is intended.
