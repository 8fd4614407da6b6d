# A write that had landed in part was repeated whole

The model that fixed [interrupted writes](../client/interrupted-write-takes-effect-twice.md) suspected it, and a model tester of that fix the truncation below.
A failover interrupted a write across the end of a file. Another host read and overwrote its first block, and the writer was fenced. That block then came back.

**Cause.** The retransmission failed for lack of a key. The Go client repeated it as a new request, which does not find the record of what has landed.

**Fix.** A request that has such a record waits up to 15 s for its sender's next key. That admits nothing new: the network could have delayed it as long.

**Test.** `TestPartlyLandedWriteWaitsForItsSendersNextKey`, and the script `partly_landed_write_repeats`.

**Cost.** Before cluster version 6, the next key waits for a replay. A fence during an interrupted replay then [stalls its host](../agent/second-fence-stalls-all-guests.md) for 15 s.

## After an expiry or an error

**Cause.** With `--expire`, the session ended before the retransmission, and the record with it. The same followed if the key took over 15 s,
and when the client repeated the writes of a failed compound one by one.

**Fix.** From cluster version 6, the record of a Go client's request lasts as long as that of its expired session, and is still resolved before another host
changes the range. After any error but a delay, the client asks for the remaining ranges with GET_REMAINDER before it reuses the slot, and repeats only those.
The invariant is unchanged: a byte is omitted only if the file durably held it while the request was outstanding. The resolution now advances the change attribute, since no result may follow it.

**Tests.** `TestExpiredClientRepeatsOnlyTheRemainderOfATornMutation`, `TestFencedClientRepeatsOnlyTheRemainderOfADiscard`, `TestPendingWriteOutlastsItsSession`,
`TestPendingWritesOfExpiredSessionsAreBounded`.

**Cost.** One call after a failed mutation of an ordinary file, and the records of 128 sessions per host.

A stock client cannot ask, so [its retransmission fails](../kernel/expired-session-repeats-write.md).

## Across a truncation

**Cause.** With `--truncate`, another host removed the part that had landed, and the retransmission then wrote only the part beyond the old size.

**Fix.** A truncation removes the bytes from the new size onward from each record that has had an effect, so that write precedes it. A write without an effect follows it whole.
Growing the file in the resolution was rejected: it needs a recall of a Linux host's last page, and does not help a write that a power loss has torn.

**Test.** `TestInterruptedWriteIsOrderedWholeAroundATruncation`.
