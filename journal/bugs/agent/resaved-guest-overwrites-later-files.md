# An outdated vhost-user guest that was saved again overwrote later files

Found by a model tester of the agent's fixes. An outdated guest that had woken from a suspend to RAM was restored paused, and saved again. After a boot that only read the disk, that save was admitted with new rings.

**Cause.** A run without a write extends the image's last run, which then included the time of the second save.

**Fix.** A vhost-user guest reports its run only once it has written the disk.

**Test.** `TestNewRingsAdmitNoOutdatedVhostUserSave` in `test/agent`, and the script `resaved_guest_overwrites_later_files`.

**Cost.** If the QEMU that saves a guest has not written a disk, a restore with new rings needs the socket of `agent attach --incoming` for that disk.

**What remains.** An NBD guest that only reads the same image still extends the run, because nothing else admits its saves. So does a last writer that outlives the second save.
