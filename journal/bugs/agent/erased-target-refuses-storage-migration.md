# Erased target refuses storage migration (open)

A model tester found it in 0.4.0.

**Trigger.** A storage migration fails, and a tool then zeroes or formats its target.

**Symptom.** The retry is refused, and the error names no remedy.

**Cause.** The tool's take marks the first attempt's guest as outdated, and every disk of an announced migration is opened as possibly incoming.

**A failed fix.** The agent opened such a disk of an announced migration as for a booting guest, since a source that has lost the image fails its last flush.
But a job writes before that flush, so it [erased a later user's data](storage-migration-of-revoked-guest-erases-image.md). That was undone.

**Other ideas.** The servers' record of the guest's disks cannot tell the cases apart, because the first attempt's destination replaces it.
The absence of a barred attachment with the guest's UUID proves nothing once the source's host has been removed.

**What changed.** The error names the cause, and the export name `NAME//incoming`, with which the retry succeeds.

**Test.** The script `erased_target_refuses_storage_migration`, which passes with `--advice`.
