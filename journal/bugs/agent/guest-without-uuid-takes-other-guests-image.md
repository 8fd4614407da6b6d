# A QEMU without `-uuid` takes another guest's image

Known from the code or the design, and reproduced by a model.

**Symptom.** A QEMU with `-incoming defer` loads an unrelated save beside a live guest, and overwrites its data. Neither has `-uuid`.

**Cause.** QEMUs without `-uuid` count as one guest, so the second joins as a destination, and its first write takes the image.

**Why it was open.** Refusing them [would end the migration](remaining-agent-limits.md) of running guests that have no UUID. No fix was attempted when the script was written.

**Test.** The script `guest_without_uuid_takes_other_guests_image`.

**Since 0.4.0** no save is dated. [Exact evidence](../../decisions/saved-memory.md) has fixed it: a QEMU without `-uuid` must declare itself a destination.
