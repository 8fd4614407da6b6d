# A suspend to RAM let an outdated vhost-user save overwrite later files

Found by a model tester of the connectors. A guest had slept and woken before its save, or did so after the agent had refused its restore. It then destroyed a file that a later run had synced.

**Cause.** [The check of the fingerprint](revoked-vhost-guest-migrates.md) took new rings for a boot, and was repeated at each start. A wake-up resets the device, and keeps the page cache.

**Fix.** A restored guest's first rings must have exactly the fingerprint of the last stop. A refusal of restored or migrated memory is in the attachment's record, and lasts as long as the QEMU. That guest cannot migrate either.

**Test.** `TestNewRingsAdmitNoOutdatedVhostUserSave` in `test/agent`, and the script `suspend_to_ram_admits_outdated_save`.

**Cost.** A current save from a time without rings, as during a sleep or early in a boot, gets I/O errors unless [it is dated](current-vhost-save-gets-io-errors.md), or restored with an `--incoming` socket. A reboot inside a refused QEMU does not help.

**What remains.** A destination beside a member still admits new rings, because a guest that migrates during its reboot would otherwise be lost after its source has ended. So does a disk that is not on QEMU's command line, which may be plugged in.
An outdated copy with new rings therefore passes if it is restored beside its paused successor without libvirt, or migrates before its rings have started. Two stops whose rings are both new have equal fingerprints.

**Since 0.4.0** no save is dated. [Exact evidence](../../decisions/saved-memory.md) has replaced that rule and its tests.
