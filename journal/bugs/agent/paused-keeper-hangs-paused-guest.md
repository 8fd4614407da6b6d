# Paused keeper hangs paused guest

A model tester found it in 0.4.0.

**Trigger.** `keep-connections` is paused for over 10 s while the agent restarts.

**Symptom.** The monitor of a paused vhost-user guest hangs at `cont`.

**Cause.** `Client.Adopt` is called once and drops its error, and the keeper's connections are then neither served nor released.

**Fix.** After the timeout the agent starts without those connections, but stays connected to that keeper, and adopts them whenever it lists them.

**Rejected.** Waiting for the keeper would stall every other guest of the host. Killing it closes the connections, which QEMU 7.2 does not survive in a paused guest.

**What remains.** A keeper is still replaced if it stays paused until its socket is full, which takes a few hundred starts or stops of vhost-user disks.

**Test.** The script `paused_keeper_hangs_paused_guest`.
