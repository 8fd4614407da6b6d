# A new leader is slow to serve an overloaded pair (open)

**Found by** a model tester of the [keepalives and the admission](../../decisions/overload.md), on a machine with a load of 200-270.

**How it showed.** 28 hosts overloaded one pair with emulated disks of 20 MB/s, and the leader was killed. A first write on that pair waited 28, 31 and 42 s in three runs, and 5 s with no fault.
Twice the unit left service as "silent for 10s". Guests of another unit waited at most 1.4 s. Before those changes it took 20 s, amid replays.

**Cause.** Not established. No script is in the repository yet.
