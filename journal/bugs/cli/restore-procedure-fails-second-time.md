# The restore procedure could not be followed twice

**Found by** a model tester who followed the manual.

**Symptom.** At a server's second restore, `mkdir` failed because `NAME.old` existed, `mv` could not replace the directories in it, and `server restore` refused the data directory.

**Cause.** The procedure moved the old data to a fixed name.

**Fix.** It creates that directory with `mktemp -d`, so every earlier copy stays.

**Cost.** None.

**Test.** The `TestProcedureRestores` tests run the manual's commands, and now repeat that step on one server.
