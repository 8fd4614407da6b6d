# Without servers, an uncommitted first write stalls FUA writes (open)

Reproduced by the model that fixed the client. [A related entry](fua-overwrite-waits-behind-first-write.md) has its cause, and why it stays.

**Test.** The script `uncommitted_write_stalls_fua_without_servers`, as an expected failure.
