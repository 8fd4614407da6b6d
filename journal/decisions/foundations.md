# The layout type, failover without a grace period, and what we wrote ourselves

These choices preceded the first commit. Apart from the Linux trial, they come from reading texts and sources, not from measurements.

## The layout type

A host may pause for 45 s with writes queued inside a device, and none of them may land after its range is reissued.

| Option | Verdict |
|---|---|
| Block layout (RFC 5663) | Rejected. It fences by LUN masking, or by waiting for a lease plus the client's longest I/O time. No timer bounds a pause |
| SCSI layout (RFC 8154) | Chosen. The device enforces the fence, and Linux has a client |
| Its plain PREEMPT | Rejected. Only PREEMPT AND ABORT stops queued commands |

The RFC alone is not enough: Linux's client registers its key again after a fence. Hence the key admission of [unit-fencing.md](unit-fencing.md).

## Failover

| Option | Verdict |
|---|---|
| Clients reclaim their state during a grace period | Rejected. Against Linux's own server, a restart between a write to new blocks and its `fsync` lost the data in 10 of 10 files, and in 0 of 4 without a restart. The client commits under its old stateid and ignores the error |
| Sessions, opens, layouts, keys and pending fences in the Raft log | Chosen. A new leader continues with them, and finishes a fence that the old one began |

The price is a Raft round for each open, grant and return, which is why a [handoff](handoff.md) counts its rounds.

## Libraries

| Need | Choice | Why not the others |
|---|---|---|
| Raft | etcd raft, with our own transport and log store | hashicorp/raft and dragonboat own their timers and goroutines, so a seeded [simulation](simulation.md) cannot drive them |
| Raft log | Pebble | It has range deletes, and a file system that simulates power loss. bbolt syncs twice per commit |
| NFS types | go-xdr, with our own ONC RPC | Its RPC server fails the connection on a reply, so it cannot carry a back channel |
| iSCSI | Our own target and initiator | gotgt's reads and writes never consult its reservations, and it lacks PREEMPT AND ABORT |
| NBD | Our own server | None of three Go servers has structured replies, so none can report holes |
