# An import unpinned the image that it replaced

A model tester of the operator's tools found it. After an export and an `import --overwrite`, another host could write a pinned image. A shared image
also became unshared.

**Cause.** An import fills a new image and renames it, and nothing carried the old settings over.

**Fix.** The import creates a shared image in place of a shared one. From cluster version 3, the rename takes over the pin, its host and the placement
in the same log entry, so the image is never unpinned. Pinning it after the rename was rejected for that gap.

**Test.** `TestImportKeepsThePinAndTheSharing`.

**Cost.** None. The imported extents themselves have the default placement.
