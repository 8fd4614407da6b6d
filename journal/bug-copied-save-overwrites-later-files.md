# A copy of an outdated NBD save overwrote later files

It was left by [the fix that dates a save by its file](bug-restored-guest-overwrites-later-saved-files.md), whose author found it. After `cp` or `scp` the save looked current,
and the restored guest destroyed a file that a later run had synced.

**Fix.** QEMU's stream has no date, but its x86 real-time clock has the guest's time at the save, and the guest's and the host's time when it was last set.
That gives the host's time of the save to within a second, whatever the guest's clock shows. The earlier of that and the modification time counts.

**Test.** `TestCopiedNBDSaveIsDatedByItsContent`, `TestSaveTimeIsIndependentOfTheGuestsClock` and `TestLibvirtRestoresOnlyTheLastRun` in `test/agent`.

**Cost.** A restore reads the last 16 MiB of its save. A save from a host whose clock lags by more than the length of the guest's run needs the `incoming` tag on another host.

## Still open

- `--compressed`: a copy that is compressed, unreadable to the agent, or has no such clock. Decompressing all memory before each restore was not built. libvirt's header and XML have no date or run ID.
- `--continued`: the guest resumed in the QEMU that saved it, which NBD does not show. The last write's time would tell, but in a busy guest's current save it precedes
  the file's by only milliseconds. That is within the error of every clock involved, so it would refuse current saves. It was not built.
