# One reverted server undid renames, and saved writes on a third-party unit

A model found it among the documents' exceptions, and reproduced it. A follower was down, and the other was reverted after the leader had crashed. The
cluster then became healthy, but a confirmed rename was gone, and a flushed block in a new extent of a third-party unit read as zeros.

**Cause.** A reply waited for witnesses only if it concerned exactly one unit that takes marks. With none, no unit had evidence of the lost entries, so the
old leader adopted the log without them.

**Fix.** A mark covers the whole log, so any unit can witness any command. Such a reply now waits for two witnesses. So do NFS changes of names, opens,
locks, the creation of an image, and the administrator's changes except `server remove`, which can end the term.

A cluster with only third-party units had no witness. From cluster version 4, their stamps carry the mark, and a leader compares it at each login.
Reading it without a leader was rejected: that needs a registered key, and the servers would end each other's sessions. So was making that swap mandatory: a
stamp waits for a zeroing batch, and fails on a full thin volume.

**Test.** `TestRevertedServerHealsWithOnlyAThirdPartyUnit`, `TestReplyWithoutUnitsGetsTwoWitnesses`, `TestChangesOfNamesWaitForWitnesses`.

**Cost.** Those replies wait for the slowest server, for up to 5 ms, and then for one swap. A unit that hangs delays them by up to 1.4 s, once.

**Remaining.** If no unit takes the mark, the reply is sent without one, because the failure of one server would otherwise stop it. The script
`reverted_server_undoes_rename --no-witness` shows that, as an expected failure. With only third-party
units, that includes a zeroing batch of over 1.2 s. If the target is silent until the old leader has adopted the reverted log, the servers stop until a restore.
