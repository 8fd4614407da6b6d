# A write that had landed in part was repeated whole (partly open)

The model that fixed [interrupted writes](bug-interrupted-write-takes-effect-twice.md) suspected it, and a model tester of that fix the truncation below.
A failover interrupted a write across the end of a file. Another host read and overwrote its first block, and the writer was fenced. That block then came back.

**Cause.** The retransmission failed for lack of a key. The Go client repeated it as a new request, which does not find the record of what has landed.

**Fix.** A request that has such a record waits up to 15 s for its sender's next key. That admits nothing new: the network could have delayed it as long.

**Test.** `TestPartlyLandedWriteWaitsForItsSendersNextKey`, and the script `partly_landed_write_repeats`.

**Cost.** The next key waits for a replay. A fence during an interrupted replay therefore stalls its host for 15 s.

**Open.** Both are expected failures, and neither fix was built.

- `--expire`: the session ends before the retransmission, and the record with it. The same follows if the key takes over 15 s. GET_OUTCOME would have to return
  the remaining ranges, from a record that outlasts its session and is still resolved afterwards. Failing the write instead would give guests errors without any other writer.
- `--truncate`: another host truncates the file in between, and only the part beyond the old size is written again. The resolution would have to grow the file,
  before the abandoned tail is zeroed, and recall the layouts of a Linux host's last page. A write that a power loss tears would keep the fault.
