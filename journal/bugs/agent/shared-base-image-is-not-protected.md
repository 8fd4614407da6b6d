# A base image that guests read was deleted without --force

A model tester of reported problems found it. `image delete`, `import --overwrite` and `rename` succeeded on the backing image of running guests,
which then got `EIO`.

**Cause.** The checks counted only attachments, and a read-only export has none.

**Fix.** A fencefs client's read-only open protects an image too, and the error names its host. The operator's commands check that at once, and from
cluster version 3 so do removals and renames over NFS. The opens of stock clients do not count: Linux renames
a file that it removes while open.

**Tests.** `TestImageWithAReaderIsChangedOnlyByForce` and `TestImageWithAReaderKeepsItsName`.

**Cost.** A script that replaces an image beside its readers needs `--force`. Nothing else was tried.
