# An interrupted WRITE stalls a whole Linux mount (open)

The model that fixed [interrupted writes](../client/interrupted-write-takes-effect-twice.md) predicted this cost, and it reproduces on Linux 6.12. The leader and a unit
fail together during a WRITE through the server. Files on other units then wait until that unit returns.

**Cause.** After a failover, Linux replaces its session, and first waits for every slot. The retransmission keeps its slot, because only the unit can show what has landed.

**Not fixed.** These were compared by reading; none was built. The earlier fix stays, since its bug lost another host's saved write.

| Option | Verdict |
|---|---|
| NFS4ERR_DELAY | The repetition comes in another session, as a new request, and can take effect twice |
| Recognize that repetition by its client and data | If the process is killed instead, a later write of equal data is dropped |
| Let the client ask what has landed, as the Go client does after an error | Linux has no such request, and answers a short count by sending the rest at once as a new WRITE |
| An error | Linux drops the dirty pages, although the unit may return |
| Keep the session | The next leader lacks the [back channel's sequence numbers](../../decisions/linux-client.md), so recalls would fail and fence the host |

**Test.** The script `kernel/interrupted_write_stalls_mount`, as an expected failure.
