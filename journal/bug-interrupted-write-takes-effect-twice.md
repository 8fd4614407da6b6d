# A WRITE that a failover interrupts takes effect twice (open)

A model found it among the documents' exceptions, and reproduced it. A host read an interrupted WRITE's data from the next leader, and overwrote it. The
retransmission then brought the data back. The first host's call had not returned until then. An image has one writer, and a lock prevents it.

**Cause.** The data reaches the unit before the log records the request, so the next leader cannot tell a retransmission from a new request.

**Not fixed.** These were compared by reasoning; none was built.

| Option | Verdict |
|---|---|
| Skip the write if the range has changed since the failover | Drops a new request that follows the other host's write |
| Block the range until the retransmission | Linux reconnects only to its mounted address, so that may never come |
| Log the data, and let the next leader finish the write | Correct, but all mediated data then passes through Raft and its snapshots |
| Log the range first. The next leader grants no write layout there, records what others overwrite, and omits that from the retransmission | Left to try. It costs a second entry per WRITE, and must also match a WRITE that is repeated after NFS4ERR_DELAY or in a new session |

**Test.** The script `interrupted_write_takes_effect_twice`, as an expected failure.
