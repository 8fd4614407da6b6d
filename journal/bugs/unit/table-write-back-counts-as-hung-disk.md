# Table write back counts as hung disk (open)

A model tester found it in 0.4.0.

**Trigger.** A primary's disk takes 40 ms per request, and a guest has saved scattered overwrites.

**Symptom.** `status` reports a hung disk, and the primary is deposed.

**Cause.** The ring writes hundreds of table pages back at once, and the watchdog times that as one access.

**Test.** The script `table_write_back_counts_as_hung_disk`.
