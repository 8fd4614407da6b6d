# A read returned a write that was submitted after it

Found by a model tester of the clients, and by a model tester of lost writes. With no fault, `Submit(read, write, sync)` of one block returned the new
data in 5 to 27% of direct reads, and in nearly all mediated ones.

## Cause

A mutation was ordered only behind earlier records. A read in flight was in no queue, so the unit or the server could run the two in either order, and
a failed read was repeated after later writes had been replayed.

## Fix

A mutation or truncation is blocked while a direct or mediated read of its blocks is in flight (`mustFollowRead`), and cannot join a batch of mediated
writes then. A read that has to be repeated goes ahead of every other request.

## Test

`TestOrdering/ReadPrecedesLaterMutations` in `client`.

## Cost

Each mutation scans the reads in flight of its file. One that overlaps a read waits for a round trip.

## Rejected

Sending the write as an ORDERED command would cover neither mediated nor repeated reads.
