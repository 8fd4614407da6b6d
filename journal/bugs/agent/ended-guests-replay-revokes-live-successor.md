# The replay for a dead guest revoked its live replacement

Found by a model tester of the fixes. An agent and its guest died with an unsynced write. The replacement opened the image elsewhere as a tool. When
the agent restarted, the replacement got EPERM.

## Cause

[An earlier fix](ended-guests-writes-dropped-beside-idle-tool.md) let an ended holder take the image for its replay, which revokes every
candidate. The retries of a closed File with rejected writes did the same.

## Fix

While another candidate is open, the server releases the ended holder and refuses its take. The client keeps the records as it does rejected ones, and
asks again. If the candidate closes first, they are saved. If it takes the image, they are dropped.

## Test

`TestSilentMembers/EndedGuestReplaysAfterTool` and `TestClosedFileWithRejectedWritesRevokesNoTool` in `client`.

## Cost

Two calls per second to the leader while the replay waits. The release frees the space of uncommitted writes, so in a full pool their replay waits for
space.

## Rejected

Dropping the writes if the candidate has read would need the server to track reads, and would lose writes to an image that nobody took.
