# Erased target refuses storage migration (open)

A model tester found it in 0.4.0.

**Trigger.** A storage migration fails, and a tool then zeroes or formats its target.

**Symptom.** The retry is refused, and the error names no remedy.

**Cause.** The tool's take marks the first attempt's guest as outdated, and every disk of an announced migration is opened as possibly incoming.

**Test.** The script `erased_target_refuses_storage_migration`.
