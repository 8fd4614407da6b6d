# Recovering a server whose disk may be old

## Problem

Raft assumes that a server remembers its votes and acknowledgements. With three servers, a command can be on the leader and
one follower. If that follower returns with an old disk while the leader is away, it elects the third server, and the command
is gone. `TestServerWithLostDataFormsNoQuorum` is that story, and fails when the check is removed. Separately, etcd raft panics
when a heartbeat names an entry that the follower no longer has. Yet a cluster must come back unaided from a power loss, when no
server can prove anything.

## Options

**A counter as the proof.** The plan was to mirror a count of syncs in the runtime directory. Rejected on paper: after one
recovery, a second old copy can have a higher count than the current disk. The proof is now the term, the vote and the last
entry. That also says what was lost, so a server can tell whether another one still has it.

**Ask a majority of the other servers.** For three servers that is both of them. For five it is unsafe: the server left out can be a
paused candidate that holds the forgotten vote, and wins later with one more. Without a leader we ask all other voters. The
price is that five servers need the operator if one stays dead after a power loss of all, as three do anyway.

**Rejoin as a Raft learner** (built, commit 39617bf). The leader demoted the server and promoted it again. No run broke safety, but
two simulations found clusters that never elected a leader again: 3 of 1,500 seeds in `test/simulation`, and 12 of the first 1,000
in `TestRandomFaults`. A demotion shrinks three voters to two. One more fault could leave the longest log on a server that may
not campaign, or make a lost log the one to match.

**A vote floor, with the voters unchanged** (chosen). The leader commits an entry without the server's help, which proves that no
forgotten vote can still win, and resets its own record of the server's progress. The server votes for no log older than that
entry. While there is no leader it keeps asking the others, so it can lower a floor that nobody reaches any more. 6,000 seeds
pass (`go test ./internal/replication -run RandomFaults -seeds 6000`); the default 120 already fail if the floor or the proof is removed.

## Elections

Raft's election timer draws from `crypto/rand`, and cannot be told that the leader's socket closed. We tick raft only on the leader
and run our own timer. That makes a simulation a function of its seed, and a crash much cheaper than a timeout.

`go test ./internal/replication -bench .`: three servers in one process, loopback TLS, an otherwise idle 8-core AMD EPYC VM,
ext4 on a virtio disk. One run each.

| Measure | Result |
|---|---|
| New leader after the old one stops (20 times) | median 104 ms, maximum 213 ms |
| New leader after a silent partition (20 times) | median 891 ms, maximum 1,014 ms |
| 128-byte proposals, 1 and 256 callers | 0.85 ms each; 87,000/s |
| ReadIndex, 1 and 256 callers | 0.13 ms each; 200,000/s |
| A wiped follower votes again, 2 GiB snapshot, without decoding it | 5.0 s |
