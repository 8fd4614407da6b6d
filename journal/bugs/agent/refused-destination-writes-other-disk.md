# A refused destination took the guest's other disk

A model tester of the connectors found it. Without libvirt, a destination that was refused its vhost-user disk still ran, and took its NBD disk. Neither copy of the guest could continue.

**Cause.** The refusal concerned one attachment, although it means that the guest's memory is incomplete.

**Fix.** The agent fails the requests of every writable disk of that process, and records that for the next agent.

**Test.** `TestRefusedVhostUserDestinationTakesNoOtherDisk`.

**Cost.** None. A process that has already written or started a disk keeps its others, because a driver that loads late must not stop a running guest.
So a source that confirms one disk and fails in the milliseconds before the next still splits them.
