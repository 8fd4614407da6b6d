# Fencing on a third-party target

## Problem

A third-party logical unit has no key admission, so SPC-4 alone has to keep a fenced host out. The first version did what
the standard suggests: one initiator name per host, one ISID per key, and a trial fence in `unit add`. It had only met our
own target. `test/interop/san` runs it against Linux LIO 6.12 (fileio) in a QEMU guest.

## What LIO showed, in order

| Symptom | Cause | Fix |
|---|---|---|
| Login never ended | LIO proposes `MaxOutstandingR2T` if the initiator omits it, and waits for an answer | The initiator offers it, and three similar defaults |
| The trial passed, but the first write hung | `max_write_same_len` is 4,096 sectors. We had assumed 65,535, and the trial zeroed one sector | WRITE SAME is cut to 2 MiB, and the trial uses that size |
| **A fenced host's write landed** | Below | One initiator name per key |
| Adding a unit twice gave RESERVATION CONFLICT as the reason | LIO refuses READ CAPACITY (16) to an unregistered initiator | The designator is compared first |
| A trial login ended the live session of another unit | Same name, ISID and target is a reinstatement | The unit id is part of the name |

## The late write

The test holds a host's write in the network, lets an agent take the image, and releases the write. It failed once with
wrong data and then passed after a diagnostic read was added. The guess was a race between the late write and the host's
rejoin. Releasing the write only after the host had registered its *next* key reproduced it: the image held the fenced
write's pattern.

SPC-4 ties a registration to an I_T nexus, which includes the ISID. LIO behaves as if any registration under an initiator
name admits every session with that name. We inferred this from the behaviour and did not read its source. The same would
have revived a deposed leader, because all servers shared two names.

| Option | Verdict |
|---|---|
| Log in again with the old ISID before registering a new key | Not built. It does nothing for two clients of one host, or for two leaders |
| Detect the behaviour in the trial and choose a naming per target | Not built. A safety rule with two variants has one that is rarely tested |
| Put the key in the initiator name on every third-party unit | Chosen. The test passes with the write released after the rejoin |

The price is that the target must accept initiator names that it has not seen, so access control is by CHAP and network,
not by a list of names. Our own units keep one name per host: they track the nexus and admit keys per initiator.

## A cost that came back

The 2 MiB limit first applied to our own units too. Their log store commits once per large WRITE SAME, so 1 GiB took 512
commits, and on a saturated disk a new cluster's first allocation took 20-60 s. They now get one command per range.

## Trusting less

Independent checks then ran LIO with large writes, a thin volume and restarts. `TestLIO` now has each case.

| Symptom | Cause | Fix |
|---|---|---|
| An overwrite of a 128 KiB write was lost | ORDERED applies only once a write's data has arrived | The initiator defers an ordered command until earlier writes have completed |
| Zeroed ranges kept their data on dm-thin | WRITE SAME with UNMAP becomes a discard | The UNMAP bit is cleared |
| A fenced host wrote after a restart | A restored registration is invisible until its initiator logs in | Below |
| A removed host could still log in | All hosts had the CHAP secret | The leader answers each challenge |

The first two live in the initiator, so the client and the leader cannot differ. It recognizes our own units by the private login key that they
answer, and their path gains one predictable branch. Making every ordered command a full barrier would have stalled all of a host's images at each
flush, so only the ordered command waits, and only for writes. Keeping UNMAP where the target reports LBPRZ was rejected: it is one more claim to
trust, and a rule with two variants has one that is rarely tested. The price is that a thin third-party unit no longer gets space back.

A restart can also lose the reservation, and then a preempt excludes nobody. Three changes cover both cases:

- A host registers and confirms its key at every login. This alone stops a fenced host of this release. It means that direct I/O needs a server after a target's restart.
- The leader reserves again on every new session, before it confirms a fence.
- The leader logs in under the victim's name before a preempt. That activates a hidden registration, also for an older agent, and ends the victim's session.

A secret per host would need an account per host on the target, which no standard command creates. Sending all data through the server would make
removal perfect and the unit useless. With the leader answering challenges, a removed host cannot log in again. A response does not name the
initiator, so a host that was already malicious can keep a session under another name; security.md says so.

## A deposed leader's probe

`unit add --overwrite` sent CLEAR and wrote the first blocks, so a leader that was paused in it could erase the unit after its successor had added it.
Logging the unit before the probe would have needed a new state for a unit that may still be refused. The probe instead follows safety rule 3: it
registers, confirms its term, and changes nothing except under that registration, which a successor's probe removes. A test pauses it before each command in turn.
