# A replica that was removed before its first synchronization cannot be added again (open)

Four of the 16 random fault runs on release 0.3.0 found it. Release 0.3.0~pre4 has it too.

**Symptom.** `unit add-replica` says that the replica "holds the data of a cluster". The unit keeps one copy until the operator empties that replica's directories, as the message advises.
In two runs the error that was reported was the later, correct refusal to remove the only copy. No data was lost or wrong.

**Cause.** An empty disk gets its own designator, and takes the unit's only at the end of its synchronization. Once a leader has assigned it, `inspectNewReplica` takes it for the disk of another cluster.

**Why it is open.** It was found after the last tester, and a fix would relax a guard against overwriting a disk. None was attempted.
Left to try: accept a replica of this history that is resynchronizing and has never been in sync.

**Test.** The script, as an expected failure.
