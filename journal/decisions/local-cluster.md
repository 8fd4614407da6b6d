# Ports, sockets and processes of a local cluster

`fencefs up`, `fencefs bench` and the tests start up to 255 processes on one machine. Many such clusters run at
once, and their nodes are killed and restarted. A restarted node needs its old ports, because its addresses are
in the replicated state.

## Ports

| Option | Outcome |
|---|---|
| Bind port 0, close it, record the number | Rejected without building. That is an ephemeral port, and the benchmark opens thousands of outgoing connections, any of which can take it while its node is down |
| Pass listening sockets to the children | Rejected. A node's `argv` must restart it, and a dead node must refuse connections |
| A loopback address per cluster | Rejected. A QEMU guest's user-mode network reaches the host at 127.0.0.1 |
| A random range below the ephemeral ports, recorded in a per-user directory | Chosen. The record outlasts the processes, so a stopped cluster keeps its ports too |

The record is in the cluster's runtime directory under `/dev/shm`, which was needed anyway: the agents' retained
writes belong in memory, and a Unix socket path has 107 bytes, which a test's temporary directory can exceed. The
cost is a directory outside `--dir`. The next cluster to start deletes those whose cluster directory is gone.

The first version assumed that ephemeral ports start at 32768, the Linux default. On virtual machines with a lower
start, restarted nodes often died with "address already in use". The limit now comes from `ip_local_port_range`.

The probe for free ports binds without listening. A child holds copies of its parent's sockets between fork and
exec, so a listener could outlive its `Close` and make the real node fail.

## Children

The parent-death signal kills every node even after SIGKILL of the parent. Linux sends it when the forking
*thread* exits, so all children are forked from one locked thread.

## The test binary

Each test package needs the executable. `go run -exec=echo` prints the path of the build cache's copy, so
packages share one link and leave no file. The first version ran it once, which was wrong: a run that links prints
a temporary path and deletes it on exit. Only the second run prints the cached one.

## Result

`fencefs up --hosts 220 --units 16 --unit-replicas 2` on tmpfs, including 256 new certificates, accepted I/O after
2.3 s and stopped in 1.6 s. That is one run on 32 cores that other work shared, at a load average of 200.
