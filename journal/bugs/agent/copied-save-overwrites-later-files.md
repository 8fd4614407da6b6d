# A copy of an outdated NBD save overwrote later files

It was left by [the fix that dates a save by its file](restored-guest-overwrites-later-saved-files.md), whose author found it. After `cp` or `scp` the save looked current,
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

**Test.** `TestSaveOfAContinuedNBDGuestIsRefused` and `TestCurrentNBDSaveIsRestoredAfterItsAgentHasCrashed` in `test/agent`;
`TestRunIncludesOnlySavesBetweenItsLastWriteAndItsEnd`.

**Cost.** Where a current and an outdated save look alike, both are refused: a copy without a clock or its modification time, a save that the agent cannot find, and one whose host died before it reported.
Decompressing five formats, and all memory, before each restore was rejected [at first](modification-time-refuses-current-save.md). Each QEMU's disk takes a page of the runtime directory, and a log entry at its end. It needs cluster version 5.

## Copies from before the guest's end

That left a copy that is stamped between the last write and the guest's end (`--compressed --early`; with a clock, `--continued --early`), a copy whose guest wrote only in the second of its save,
and a save without a clock beside its live guest.

**Cause.** A modification time is only an upper bound of the save's time, and the proof needs a lower bound. The clock in the save gives one.

**Fix.** Without libvirt, the agent refuses a save without a clock, also beside a live guest. It uses the modification time only if that agrees with the clock, and the file's birth time does not show a copy.
Otherwise it sends the start of the clock's second. The hook applies only the test of the birth time, because libvirt rewrites a save's header after an `fsync` of any length, and again for `save-image-define`.
The servers' rule and all formats are unchanged. A key or log on the command line no longer dates a save, nor hides it from the check beside a live guest.

**Test.** `TestNBDSaveWithoutAClockNeedsTheIncomingTag`, `TestEarlyCopyOfAContinuedNBDGuestsSaveIsRefused`, `TestCopyIsRefusedAfterAWriteInTheSecondOfItsSave` and `TestLibvirtRestoresOnlyTheLastRun`.
The script no longer waits for the detach before a compressed copy.

**Cost.** Without libvirt, these need the `incoming` tag: a compressed, encrypted or non-x86 save; a copy without its time, if the guest wrote in the second of the save; a live migration whose command names a file of 16 KiB or more. [A later fix](current-nbd-save-or-migration-is-refused.md) admits logs.

**What remains.**

| Case | What was tried |
|---|---|
| The guest continues and writes, and the save is copied, all in the second of the save (`--continued --early --same-second`, a race); or the copy overwrites an older file, without libvirt within 10 s | The fix admitted the first in a run. Its three times are those of a busy guest's current save, and the RTC's timers expire on whole seconds, so they add no precision. Ignoring the modification time would refuse every live save of a busy guest |
| Under libvirt, a save without a clock is copied between the last write and the guest's end; or a memory snapshot is copied, and all later writes fell in its second | Refusing them would refuse every restore of a non-x86 guest or from a server with `root_squash`, and a small guest's `managedsave-define` |

**Since 0.4.0** no save is dated. [Exact evidence](../../decisions/saved-memory.md) has replaced that rule and its tests.
