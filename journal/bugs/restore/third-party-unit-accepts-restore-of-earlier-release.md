# A third-party unit accepted a restore by release 0.3.0

A remainder of [that bug](earlier-release-restores-other-images-data.md), which a model tester found.

**Symptom.** In a cluster of only third-party units, a deleted image returned and read another image's data.

**Cause.** A closed reuse log looks to 0.3.0 like one without later zeroings, and such a unit cannot refuse.

**Fix.** The stamp's copy follows the end of the log, where every restore of 0.3.0 looks for a later record. From cluster version 8 it is wrapped in one, so that restore calls its backup older than the log.

**Cost.** None. Below version 8 the leader may be of release 0.4.0, which cannot be changed, so such a cluster stays exposed until its upgrade ends.

**Test.** `TestUnreadableSlotsProveNothing`, and the script `earlier_release_restores_other_images_data --third-party`.
