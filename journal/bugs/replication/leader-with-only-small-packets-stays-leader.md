# A leader whose link carried only small packets stayed the leader

A model tester of the core found it in 0.3.0~pre2, with a link that dropped packets above 400 bytes. No host could connect, and nobody was elected.

**Cause.** Only a dial probes its path. The existing Raft connections carried nothing but heartbeats and one-byte keepalives, which passed.

**Fix.** A keepalive has 1,024 bytes, twice the smallest segment that a dial falls back to. Earlier releases read it as that many keepalives.

**Test.** The script `leader_with_only_small_packets_stays_leader`.

**Cost.** 2 KiB/s on each Raft connection.
