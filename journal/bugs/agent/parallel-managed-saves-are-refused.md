# Parallel managed saves are refused

**Found by** a model tester.

**How it showed.** With six domains that were saved and started in parallel, about one managed save in 50 was refused at its start.

**Cause.** `saveWatch` counts each `FAN_CLOSE_WRITE` of another process as a writer. The kernel reports the last close of a descriptor, which can be that of a child that libvirt has forked for another domain.

**Fix.** It compares the pids of `FAN_MODIFY` events, and no longer subscribes to closes.

**Cost.** A program that replaces the save only through a memory mapping, between libvirt's last write and its hook, is not seen.

**Test.** `TestOnlyAWriteOfASecondProcessSpoilsASave`, and the script `parallel_managed_saves_are_refused`.
