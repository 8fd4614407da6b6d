# A revoked NBD guest hung after its agent had restarted

Found by a model tester of the connectors. Another host took the image while the agent was dead. The old guest's requests then waited for QEMU's whole `reconnect-delay`.

**Cause.** The new agent refused the handshake, which QEMU repeats.

**Fix.** A system QEMU whose attachment is revoked gets an export that fails each request with `EPERM`, as over vhost-user. Its size is the largest possible, since the image may have been shrunk.

**Test.** `TestRevokedNBDGuestGetsErrorsAfterARestart`.

**Cost.** None.
