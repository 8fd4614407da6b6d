# The cost of the fixes

[performance.md](../earlier-figures.md#the-production-configuration) has the command, and the figures of release 0.3.0. Their VM was short of CPU, so they resolve less than this earlier comparison.

At a fixed rate, the agents of 0.3.0~pre4 (commit 2c17481) use 3% more CPU than those of 0.3.0~pre1 (855ef70) over NBD, and 5% more over vhost-user-blk, by the medians.
Units with the log engine use 3% more. The first two runs of each lost CPU to the hypervisor, most of all the first of 0.3.0~pre1.

| Sync p99, ms | 0.3.0~pre1 | 0.3.0~pre4 |
|---|---|---|
| NBD | 15.2; 14.4; 5.0 | 14.3; 8.9; 4.7 |
| vhost-user-blk | 41.4; 6.7; 3.2 | 7.1; 6.8; 3.4 |
| The same with `--unit-engine log` | 8,993; 10.5; 6.9 | 17.3; 8.8; 7.7 |

## Release 0.5.0

These compare a2e974c9, before this release's bug fixes, with 4d9c54d6, which has the keyed checksums, the records of idle users and the witnesses of in-sync sets.
They alternated on an otherwise idle VM with 32 AMD EPYC vCPUs, and both replicas shared its virtual disk (ext4). The disk was not measured with fio.

```sh
fencefs bench --workload curlew-unit --interface vhost-user --unit-replicas 2 --dir DIRECTORY \
    --set rate_ops_per_s=94000 --set warmup_s=8 --set duration_s=15
```

| | a2e974c9 | 4d9c54d6 |
|---|---|---|
| Sync p99, ms | 5,167; 7.5; 7.7 | 23; 7.6; 7.9 |
| CPU per request of the units, µs | 33.0; 39.8; 40.5 | 38.1; 39.9; 40.5 |
| Of the agents | 33.8; 35.0; 35.3 | 33.7; 35.3; 35.4 |
| Of the generators | 33.8; 34.8; 34.7 | 35.1; 36.5; 36.4 |

Every run saved its rate, with no violation and no fence. The first run of each was slow, for an unknown cause. The product's cost is within the spread.
The generators now give each sector a CRC trailer, which is a change of the benchmark.
