# A local user without access exhausted the agent's memory

A model tester of the guards found it. A process with 1.9 MB of arguments connected to another user's socket in a loop, and the agent grew to 2.5 GiB
and 7,478 descriptors.

**Cause.** Each connection got a goroutine that read the peer's whole command line, before the checks of its user and of the limits.

**Fix.** The accepting goroutine refuses another user from `SO_PEERCRED` alone. Any other connection counts towards the agent's limit before its
command line is read, and at most 256 KiB of that is read. Taking the socket's own slot first was rejected: libvirt's QEMUs share a user, so one could
have locked another out.

**Tests.** `TestOnlyAQEMUIsRefusedForALongCommandLine`, and the script `refused_user_exhausts_agent_memory` in `test/reproductions`.

**Cost.** A system QEMU with a command line above 256 KiB is refused, because its `-incoming` could be missed.
