# A fence of many keys suspended a healthy unit

Found by a model tester of the core.

## Symptom

`host fence` of a host with 1,200 clients took a unit out of service, and stalled another host's guest for a minute.

## Cause

The keys were preempted one at a time, each with a commit of the unit's state, and the whole task counted as one unanswered request.

## Fix

Up to 256 preempts are sent together and share a commit. Each answer restarts the unit's timeout, unless the task then fails.

## Test

`TestFenceOfManyKeysKeepsTheUnitInService`.

## Cost

None known.

## Rejected, and remaining

On a third-party unit each preempt needs a login, so they stay sequential there.
