# A restarted agent opened an image for a QEMU that had exited

It failed `TestVhostUserRestoreNeedsAnOrderlyEnd` under the race detector, whose scheduler is random.

**Symptom.** A saved vhost-user guest could not be restored if its QEMU had exited while its agent restarted.

**Cause.** The connection from the keeper and the watcher of the process both wait for the attachment to resume. If the watcher came first, it recorded
the handoff and ended the attachment. The connection then created another, which took the image as a booting guest and so erased that handoff.

**Fix.** A connection that its client has closed cannot create an attachment.

**Test.** The script `exited_guest_invalidates_its_save`.
