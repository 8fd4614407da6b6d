# One reverted server undid renames, and saved writes on a third-party unit

A model found it among the documents' exceptions, and reproduced it. A follower was down, and the other was reverted after the leader had crashed. The
cluster then became healthy, but a confirmed rename was gone, and a flushed block in a new extent of a third-party unit read as zeros.

**Cause.** A reply waited for witnesses only if it concerned exactly one unit that takes marks. With none, no unit had evidence of the lost entries, so the
old leader adopted the log without them.

**Fix.** A mark covers the whole log, so any unit can witness any command. Such a reply now waits for two witnesses. So do NFS changes of names, opens,
locks, the creation of an image, and the administrator's changes except `server remove`, which can end the term.

**Test.** `TestReplyWithoutUnitsGetsTwoWitnesses`, `TestChangesOfNamesWaitForWitnesses`.

**Cost.** Those replies wait for the slowest server, for up to 5 ms, and then for one swap. A unit that hangs delays them by up to 1.4 s, once.

**Remaining.** If no unit takes the mark, the reply is sent without one, because the failure of one server would otherwise stop it.
