# The cost of the fixes

[performance.md](../earlier-figures.md#the-production-configuration) has the command, and the figures of release 0.3.0. Their VM was short of CPU, so they resolve less than this earlier comparison.

At a fixed rate, the agents of 0.3.0~pre4 (commit 2c17481) use 3% more CPU than those of 0.3.0~pre1 (855ef70) over NBD, and 5% more over vhost-user-blk, by the medians.
Units with the log engine use 3% more. The first two runs of each lost CPU to the hypervisor, most of all the first of 0.3.0~pre1.

| Sync p99, ms | 0.3.0~pre1 | 0.3.0~pre4 |
|---|---|---|
| NBD | 15.2; 14.4; 5.0 | 14.3; 8.9; 4.7 |
| vhost-user-blk | 41.4; 6.7; 3.2 | 7.1; 6.8; 3.4 |
| The same with `--unit-engine log` | 8,993; 10.5; 6.9 | 17.3; 8.8; 7.7 |
