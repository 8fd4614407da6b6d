# The admin API

Commands must find the leader, survive a failover without being applied twice, and list 20,000 images within a second.

**Finding the leader.** A relay through a follower would hide the administrator's certificate from the leader,
which would then have to accept server certificates as administrators. A 307 redirect avoids that, and
`net/http` follows it.

**Retries, up to 0.3.0.** Request ids in the replicated state would make every call safe to repeat, at the cost of one more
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

## A stable API for drivers

A control panel could not import `internal/admin`, had to parse error texts, could not tell whether a deletion had happened, and paid a TLS handshake for each call.

**The source of the types.**

| Option | Result |
|---|---|
| A hand-written specification, with `internal/admin` generated from it | Not built. The internal types have methods, embedded structs and the types of `base` and `config`, and are used in every test. Replacing them did not fit into the time |
| A hand-written specification beside the Go types | Rejected: a second copy of about 60 types |
| The specification generated from the Go types and comments, and the client from that | Chosen. `tools/openapi` has about 400 lines. Its cost: a careless change of a Go type changes the API, and only the diff of `openapi.yaml` shows it |

oapi-codegen's own client had 9,293 lines, a runtime dependency, and a response struct for each operation. With one template of ours it has about 1,300, and shares the transport of the commands.

**Kept connections.** The handshake had a second job: it showed that the server was alive before anything was sent.
With plain keep-alive, a paused leader would hold a call for 70 s instead of 2, and a leader that lost power would turn the next `unit remove` into an unknown outcome.
HTTP/2 pings would fix only the first, and 0.3.0 does not speak HTTP/2. `Expect: 100-continue` fixes both for one more round trip, and servers of 0.3.0 answer it.
The client also remembered the follower that had redirected it, not the leader, so it could pay two handshakes for each call.

4,000 calls of `CreateImage` from 16 goroutines, alternating, against the same three new servers and two units on tmpfs; 32 cores at a load average of over 500, so only the CPU times mean much.
Both changes are in the second row, and were not measured apart.

| Client | Client's CPU, s | Cluster's CPU, s | Wall time, s |
|---|---|---|---|
| A connection for each call | 9.6, 9.5, 10.1 | 14.0, 15.0, 16.7 | 31.7, 34.7, 46.3 |
| Kept connections to the leader | 1.5, 1.8, 1.6 | 4.3, 5.0, 4.7 | 4.9, 7.0, 7.2 |

**Idempotency keys.** A verifier in the file covers only a creation, and only until the image is renamed or deleted. A record in a second command would leave a window in which a repeated
rollback discards a guest's writes. So the key travels in the header of the one command that is the effect. The table is bounded by a count, which needs no clock.
The 100 Continue also says whether the server records the key, so the client never repeats a deletion that a server of 0.3.0 may have executed.
Changes of units and servers take several commands or a Raft membership change, and have no keys: their repeat is refused without an effect.
The contract test found one operation that was marked idempotent and was not: `acknowledge` of a unit.

**Paging** uses the last name as its cursor, because the responses had to stay bare arrays. **Progress** is derived from the state on each request. Job ids would need
a table and an expiry, and every long operation already has a unique subject.
