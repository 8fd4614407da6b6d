# Linux repeated a write after its session had expired

**Symptom.** A write landed and its reply was lost. Another host read it and saved newer data. The first host's session expired, and its write then landed again.
It was known for a write that a failover had interrupted. A script with Linux 6.12 showed it for a completed write too, and a truncation or a removal takes the same path.

**Cause.** The stored results ended with the session. Linux answers `NFS4ERR_BADSESSION` by sending the request on a new session, where it looks new.

**Fix.** From cluster version 7, the slot and sequence number of each request that has a pending write, or has changed a file or a name, outlast the session.
Its retransmission gets `NFS4ERR_IO` from `SEQUENCE`. Linux fails that one request, and recovers at the next. Linux replaces a session only after all of its slots are answered, so the retransmission comes first.

| Option | Verdict |
|---|---|
| Fail only pending writes | It misses a completed write whose reply was lost, which is likelier |
| Fail every request with a stored result | An `OPEN`, `LOCK` or `CLOSE` must be repeated, since its effect ended with the client |
| Replay the successful reply | It would avoid the error, but needs the results and the session's limits after the client is gone, and a pending write has no result |
| Keep such a session for 24 hours | Nearly every session has a slot whose last request changed a file, and a removed host's must end at once |

**Cost.** `EIO` for a request that has succeeded, if its reply is lost until the expiry. A host has records for its 128 youngest sessions.

**A model tester** found that a missing record still allowed the repetition: after an eviction, which takes the oldest session even if it has only just expired, and after the host was added again
under another name. Every ended session of a stock client now leaves a record, even an empty one, and without a record each request that is able to change a file fails.
Failing all requests would be simpler, but then only the lease renewal would start a new session. With Linux 6.12, a buffered write fails and recovers like a direct one.

**Tests.** `TestRetransmissionOnAnExpiredSessionFailsIfItHasChangedAFile`, `TestRetransmissionOfAnInterruptedWriteFailsAfterAnExpiry`, and the script `kernel/expired_session_repeats_write`.
