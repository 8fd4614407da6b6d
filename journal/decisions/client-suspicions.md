# Suspected bugs of the client and of ownership that led to no change

Model testers raised these from the code and the documents. Unless a row names a run, its result is from reading.

| Suspicion | Result |
|---|---|
| `claimLostAttachment` repairs a broken claim | It does, but harmlessly. In 40,000 random sequences of 30 opens, writes, fences, expiries, takes and moves it did so 47 times, never after another writer, and no outdated write was accepted. The two traces that were read end with an `image move` to the host itself. A take also bars the attachment, and a barred one leaves a broken claim |
| A write-through mutation completes in a mediated log | [Fixed before](../bugs/agent/migration-loses-half-of-completed-write.md) |
| `ERR_INVALID` drops retained writes | [Fixed before](../bugs/client/lost-range-fails-other-handles.md) |
| A truncation decides "no shrink" before it proposes | From cluster version 3 the state machine compares the sizes |
| Completed writes are dropped beside a candidate, at a close or recall, or at a session's expiry | Fixed before: [candidate](../bugs/agent/ended-guests-writes-dropped-beside-idle-tool.md), [close and recall](../bugs/client/rejected-writes-are-dropped.md), [expiry](../bugs/metadata/replaced-client-replays-over-successor.md). `Client.Close` without a retention directory has nowhere to keep rejected writes, and returns `ErrDataLost` |
| The claims of dead processes are never deleted | True, until their ranges are overwritten or the file is deleted. The server cannot tell a dead process from a paused one, whose writes the deletion would drop. At 32,768 claims, a host's I/O to ordinary files goes through the server |
| Sequential writes keep up to 64 MiB that was never written | True: a run allocates a quarter of its length ahead. The space belongs to the image, reads as zeros and can be discarded. `docs/client.md` now says so |
| A source whose failed destination has written needs `image move` | No fix is possible. The writes of a destination that has run the guest look the same, and resuming the source then corrupts the disk. Only management knows which happened |
| A quarantine or a host's removal fails a handle, against "only lost ownership or lost data" | A quarantine now delays a host's requests. A removal takes all of the host's rights, permanently |
| `image move` both yields and revokes; requests are both ordered and not | Only the wording differed: a holder that answers yields, and requests take effect in order but may complete in another |
