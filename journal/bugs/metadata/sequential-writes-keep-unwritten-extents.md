# Sequential writes leave unwritten extents allocated (open)

Known from the design, and reproduced by a model.

**Symptom.** Up to 64 MiB beyond the last write stays allocated.

**Cause.** The client allocates ahead of a sequential run, and does not record which of those extents stayed unwritten.

**Fix.** Not attempted. A wrong record would free saved data, and the leak is bounded.

**Test.** The script `sequential_writes_keep_unwritten_extents`, as an expected failure.
