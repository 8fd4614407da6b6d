# Connections that sent one byte kept a pair on one copy

A model tester of the fixes found it. 500 of them on a secondary's mirror port kept the primary's stream out.

**Cause.** They passed the [screening of silent connections](../replication/idle-connections-block-failover.md), and then held the port's 16 slots for 5 s each,
in order of arrival.

**Fix.** The port has 1,024 slots for handshakes, and ends the oldest at that limit.

**Test.** The script `one_byte_connections_block_resynchronization` in `test/reproductions`.

**Cost.** The memory of those handshakes. The NFS and Raft ports keep their queues, in which the same load delayed a failover by up to 10 s.
