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

**Second fix.** If no unit took the mark, the reply was still sent. It now waits for one mark or for every server, [even in a cluster without units](reverted-server-undoes-change-without-units.md).
`TestReplyWaitsForOneMarkWhileAServerIsDown` and the script `reverted_server_undoes_rename --no-witness` show that. The cost is that such replies stop while
a server and every unit that takes marks are down. With only third-party units, a full thin volume or a long zeroing batch counts as down.
