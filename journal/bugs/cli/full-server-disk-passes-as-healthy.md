# `status` was healthy while the servers' disks were full

**Found by** a model tester.

**How it showed.** Other files filled the file systems of all servers. `status` stayed healthy, and had no warning.

**Cause.** The Raft log's current file is preallocated, so a server works until it needs the next one. Nothing measured its free space.

**Fix.** Each server publishes a warning while less than 64 MiB is free, and that makes the cluster unhealthy. A rolling upgrade then waits too.

**Cost.** One `statfs` a second on each server. A snapshot of large metadata can need more than that threshold.

**Test.** The script `full_server_disk_passes_as_healthy`.
