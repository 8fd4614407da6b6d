# Parallel managed saves are refused (open)

**Found by** a model tester.

**How it showed.** With six domains that were saved and started in parallel, about one managed save in 50 was refused at its start.

**Cause.** `saveWatch` counts each `FAN_CLOSE_WRITE` of another process as a writer. The kernel reports the last close of a descriptor, which can be that of a child that libvirt has forked for another domain.

**Script.** `parallel_managed_saves_are_refused`.
