# History ids and bootstrap

## The problem

Release 0.2.0 founded a cluster whenever every server was empty, and a log had no identity beyond the cluster's secret. Three reproduced faults followed.

- One boot without the data disks founded a second cluster. Its units left their flush counters in the runtime directories, and the real disks
  were then quarantined for good. Running agents joined the new cluster and dropped their unsynced writes.
- A server that returned with its disk from before a restore answered each append with its own, higher commit index. It counted in the quorum
  and stored nothing.
- Two logs with equal terms and indexes were taken for one, so successive leaders listed different images.

## Decisions

**Who founds.** In 0.2.0 each server wrote the same initial snapshot, which cannot contain a random id without an agreement first. Now one server,
the first by name, writes it, and the blank ones elect it and receive it like any follower. Two concurrent `bootstrap` commands therefore cannot
found two clusters, and a restore needs its file on one server only. The cost is a window in which only the founder has a log. After a power loss
in that window the others are empty servers that outnumber it, so they wait. They make an exception only for a process that an operator has told
to found, and repeating `bootstrap` resumes. The alternative, to join any server that has only an initial snapshot, would restart a cluster from
nothing if the two servers that were ahead of it booted without their disks.
The exception also holds if a follower has the same log as the founder. It first depended on which of the two had the lower member id, and one simulated
restore of five servers waited for good. A follower that is ahead of the founder gets no exception, since that cluster may have run without the founder.

`bootstrap` first used the answers that the founder had already collected. A test mounted one real disk between that server's answer and the
command, and the founding succeeded. It now asks again under a new nonce. It also refuses while a running replica holds data, since that shows
that the servers' disks are missing and not new.

**Where the id is.** In the state machine alone, a blank server that has promised a vote but has no snapshot yet would belong to no history, and
would take a term from any. In the log store alone, a backup would not name its history, and an upgrade could not assign one through the log. It
is in both: the log store's copy decides, and takes the state machine's while it is zero.

**Where it is compared.** In the Raft core, on each message, instead of in the transport's hello. A history changes during a connection, when a
blank server joins or an upgrade assigns the id, and only the core runs in the simulations. The wire repeats the hello at such a change. Snapshots
need a check in the transport as well: the file is stored before the core sees the message, and every history has a snapshot 1.

**A foreign node counts as an empty disk, not as a silent server.** Counting it as silent would block two rebooted servers beside one wrong disk,
although the same two may proceed beside an empty one.

**Upgraded clusters.** A server that was down while the id was logged has none, and must be accepted, whereas a founded or restored cluster must
refuse a log without an id. Hence `IsUpgraded`. Two clusters of version 1 with the same credentials stay indistinguishable.

**Units switch by a call of their own.** A switch as a side effect of the next reconciliation would have been shorter, but a restore must end the
old history's keys before it reads the reuse log. The switch also lowers the unit's term if need be, since terms of two histories are not comparable.

**iSCSI has no field for the id.** Both histories derive their CHAP secrets from one cluster secret, and both number their keys from 1, so a host
could have logged in to a foreign unit. The id is now an input of the derivation. Stock hosts are exempt, because their secrets are stored on
them, and so are upgraded clusters, whose sessions must survive.

**Verdicts.** The permanent quarantine came from a counter that another disk had issued. The runtime file now names the designator that its counter
is about. A stored verdict keeps its counter, and is lifted when a store that contains the counter returns. The counter cannot have a checksum, since
each flush raises it with one atomic instruction, so it is stored twice. The first version trusted the lower copy. A flipped bit then lowered that
copy into a range of skipped counters, which is evidence of a rollback. Now both copies must be evidence.

**Reporting an empty node.** Logging it when a leader admits the server misses the servers that recover without a leader, and all units. Instead
every data directory has a random id, the metadata records the last one of each node, and a change raises the event. That needs no message at the
right moment, and survives a failover. A disk that returns after a substitute is reported too.

**Clients.** A client that meets a foreign node waits instead of failing, because the right disks may be mounted a minute later. The id is stored beside
the retained writes, which a restarted agent would otherwise replay into, or drop because of, the wrong cluster. After a restore the servers cannot
bar an attachment that is newer than the backup, so the client fails its open files itself.
