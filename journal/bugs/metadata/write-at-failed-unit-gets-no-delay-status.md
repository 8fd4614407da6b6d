# A write through the server gets no delay status when its unit fails (open)

Known from the code, and reproduced by the model that fixed the servers. The WRITE gets its reply only when the unit returns or is removed. Applications wait equally long either way.

**Cause.** Its commands can land until a new login has ended them, so its outcome is unknown.

**Not fixed.** These were compared by reading the clients; none was built.

| Option | Verdict |
|---|---|
| NFS4ERR_DELAY from the WRITE, while the range stays held | The repetition is a new request, so it can [take effect twice](../client/interrupted-write-takes-effect-twice.md). A sender with a layout could also write directly before the old commands land |
| NFS4ERR_DELAY only for the Go client, which can [ask what has landed](partly-landed-write-repeats.md) | It has to keep the slot until that answer, which waits for the same unit. Nothing is freed, and stock clients are unchanged |
| NFS4ERR_DELAY from SEQUENCE, while the request continues | The client keeps the slot, so nothing is freed. Linux retries only after 15 s, and if that task is ended, it reuses the sequence number for another request, which would get this one's reply |

**Test.** The script `write_at_failed_unit_gets_no_delay_status`, as an expected failure.
