# A copy of an outdated NBD save overwrote later files

It was left by [the fix that dates a save by its file](bug-restored-guest-overwrites-later-saved-files.md), whose author found it. After `cp` or `scp` the save looked current,
and the restored guest destroyed a file that a later run had synced.

**Fix.** QEMU's stream has no date, but its x86 real-time clock has the guest's time at the save, and the guest's and the host's time when it was last set.
That gives the host's time of the save to within a second, whatever the guest's clock shows. The earlier of that and the modification time counts.

**Test.** `TestCopiedNBDSaveIsDatedByItsContent`, `TestSaveTimeIsIndependentOfTheGuestsClock` and `TestLibvirtRestoresOnlyTheLastRun` in `test/agent`.

**Cost.** A restore reads the last 16 MiB of its save. A save from a host whose clock lags by more than the length of the guest's run needs the `incoming` tag on another host.

## Compressed copies and continued guests

That left a copy without a readable clock (`--compressed`), and a guest that resumed in the QEMU that had saved it (`--continued`).

**No exact evidence exists.** QEMU's NBD client sends at most a flush when the guest stops, which a guest's own flush resembles, and nothing when the disk is inactivated or the guest continues.
It saves nothing of the connection. So "write, write, save" and "write, save, write" are the same to the agent, and only the save's time orders it among the writes.
libvirt's hook cannot put a token into the XML of a domain that boots.

**Fix.** The log tells exactly which attachment wrote last. Its agent reports when that QEMU started, last wrote and ended (`RecordRun`), and a save must lie between the last two.
The times are monotonic, and converted at the end with the wall clock that has just stamped the save. An earlier attempt feared the few milliseconds between a busy guest's last write and its save.
But on one clock the order is certain: QEMU drains and inactivates its disks before it ends the file, and the kernel's file clock lags by one tick at most.
The times are in a mapped file, so they survive a crash of the agent. A guest that is still attached is asked for them (`QUERY_RUN`).

**Test.** `TestSaveOfAContinuedNBDGuestIsRefused`, `TestNBDSaveWithoutAClockNeedsItsModificationTime` and `TestCurrentNBDSaveIsRestoredAfterItsAgentHasCrashed` in `test/agent`;
`TestRunIncludesOnlySavesBetweenItsLastWriteAndItsEnd`.

**Cost.** Where a current and an outdated save look alike, both are refused: a copy without a clock or its modification time, a save that the agent cannot find, and one whose host died before it reported.
Decompressing five formats, and all memory, before each restore was rejected [at first](bug-modification-time-refuses-current-save.md). Each QEMU's disk takes a page of the runtime directory, and a log entry at its end. It needs cluster version 5.

**What remains.** A copy that is stamped between the last write and the guest's end, and has no clock of an earlier run (`--compressed --early`, an expected failure); a copy whose guest wrote only in the second of its save; a save without a clock beside its live guest.
