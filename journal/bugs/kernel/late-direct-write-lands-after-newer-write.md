# A delayed iSCSI write replaced newer data

Found by a model tester of the clients.

## How it showed

A Linux host's direct write was held in the network. It timed out and was repeated through the server, and the host saved newer data. When the host got
a layout of that block again, the held bytes arrived and were written.

## Cause

The return of the layout withdrew the range at the unit, but the abandoned session stayed open. The next grant admitted the range for the same key.

## Fix

A session that has lost a range gains none until it has answered a NOP-In. TCP keeps order, so the answer follows every earlier command, and Linux abandons
a command only by an abort, which is also in order, or with its connection. A session that does not answer in 2 s is closed. The check lies where a
permission is stored, so it also covers a reconciliation.

## Test

`TestDelayedStockWriteDoesNotLandInARangeThatIsAdmittedAgain` in `internal/unit`.

## Cost

The first write layout after a return takes one more round trip to the host. A silent session delays that unit's admissions once, by 2 s.

## What failed or was rejected

Closing the sessions at each return was rejected: Linux returns its layout at every truncation and inode eviction, and would reconnect each time.
