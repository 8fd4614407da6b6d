# A killed export leaves its temporary file (open)

Known from the design, and reproduced by a model.

**Symptom.** After SIGKILL, a hidden file stays beside the destination until the next export to it.

**Cause.** The file has a name from its creation on.

**Fix.** Not attempted. `O_TMPFILE` would leave nothing, but NFS destinations refuse it.

**Test.** The script `killed_export_leaves_temporary_file`, as an expected failure.
