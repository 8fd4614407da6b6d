# A refused vhost-user reconnection hung the guest

The documents admitted the hang, and a model tester suspected a crash of QEMU from its source.

A guest whose image had been taken, or whose writes were lost, waited forever after an agent restart, where I/O errors are promised. The agent could not resume the attachment,
and closed the connection. QEMU 7.2 then stays "connected" with a cleared device, which its next resume uses.

The agent now serves such a reconnection with a disk that fails every request. `TestRevokedVhostUserGuestGetsErrorsAfterARestart` in `test/agent` shows it.

A process at a detached socket, or with a corrupt record, was at first still refused, since it may be plugging in a new disk. `TestRefusedVhostUserReconnectionGetsErrors`
showed that QEMU then does crash. Such a process now gets the failing disk too. That refuses GET_CONFIG, which only a new device sends.
