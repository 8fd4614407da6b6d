# A vhost-user write to a full pool waits (open)

Known from the code or the design, and reproduced by a model.

**Symptom.** The write gets no reply until there is space. The script does not cover the migration of such a guest.

**Cause.** The agent holds the request, because virtio-blk has no status for a lack of space.

**Why it is open.** An I/O error [would make the guest drop data](remaining-agent-limits.md). No fix was attempted when the script was written.

**Test.** The script `full_pool_stalls_vhost_write`, as an expected failure.
