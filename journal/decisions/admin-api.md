# The admin API

Commands must find the leader, survive a failover without being applied twice, and list 20,000 images within a second.

**Finding the leader.** A relay through a follower would hide the administrator's certificate from the leader,
which would then have to accept server certificates as administrators. A 307 redirect avoids that, and
`net/http` follows it.

**Retries.** Request ids in the replicated state would make every call safe to repeat, at the cost of one more
table to expire. Instead, each call opens a new connection, so a dead or paused server fails the TLS handshake
before anything is sent. That case and a 503 are always retried. A call that fails later is retried only if its
endpoint is idempotent; otherwise the error says that the outcome is unknown. Creating an image, the most frequent
change, is made idempotent by a random verifier that the file stores.

**Listings.** Each request reads a copy-on-write clone of the state, so it holds no lock that Raft needs. We
expected to need pagination and did not. Wall time of the whole command in ms, five runs each, with 20,000 written
and attached images, 220 hosts and 16 pairs on tmpfs; 32 cores shared with other work, load average 200:

| Command | Runs |
|---|---|
| `image list` | 351, 319, 311, 316, 298 |
| `image list --json` | 298, 262, 341, 361, 232 |
| `image info` | 22, 26, 24, 29, 25 |
| `status` | 39, 47, 35, 46, 44 |
| `host list` | 65, 105, 133, 115, 86 |
| `unit list` | 54, 51, 33, 81, 41 |
| `check` | 221, 216, 182, 158, 186 |
