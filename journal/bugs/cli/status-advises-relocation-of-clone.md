# `status` advised the relocation of a clone on a full unit

A model tester found it by following that advice.

**Symptom.** `image relocate` of the clone succeeded, and its overwrites still got `ENOSPC`.

**Cause.** A clone's overwrites of inherited data stay on its template's units, and a relocation moves only its own extents. The warning named `image relocate` first, and `image flatten` only as an aside.

**Fix.** The warning and the README name `image flatten --to` for a clone, and `image relocate` for other images. That has no cost.

**Test.** The script `status_advises_relocation_of_clone`.
