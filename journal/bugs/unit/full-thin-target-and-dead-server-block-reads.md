# While a server is down, a full thin target blocks opens (open)

A model tester of the recent fixes found it. The only unit was a third-party target that rejected every write, and a follower stopped. A read-only export could not be opened.

**Cause.** An open is a logged change, and its reply [needs a mark](dead-server-and-empty-unit-stall-other-units.md), which is a write.

**Not fixed, because the promises conflict.** The reply gives the host an open and a read layout, which keep the blocks from being freed. Only the leader and one follower can store that:
the third server is down, and the only unit takes no write. If that follower is reverted and the leader is down, the other two servers and the unit are in exactly the state of a run without the request.
In that run they must make progress once the target has space. So here they free the blocks without a recall, and the host reads another image's data. The rule therefore stays.

Reads through the server without an open would need no mark, provided that every entry they depend on has one already. The leader cannot tell which those are, and a read-only export has no such mode.

`status` now names the wait and `server remove`, which ends it.

**Test.** The script `full_thin_target_and_dead_server_block_reads`, as an expected failure.
