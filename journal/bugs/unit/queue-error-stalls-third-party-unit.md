# A target that aborts its queue at an error stalls its unit

Found by a model tester.

**How it showed.** A proxy played a third-party target with QERR = 01b. It answered one command with MODE PARAMETERS CHANGED, and so aborted the queued ones without a status. A guest's write had not completed after 150 s, and the unit stayed out of service.

**Cause.** A session repeats its outstanding commands only after a report of a reset or of cleared commands. The commands of the nexus that got the CHECK CONDITION are aborted with neither (SAM-5 §5.6), and nothing reads QERR.

**Fix.** `unit add` reads the control mode page, and refuses a QERR other than 0. A target without that page is accepted.
Ending the session at every CHECK CONDITION was the alternative, but a full thin target would then cost a login and a replay for each rejected write.

**Cost.** One command in `unit add`. A target that is in use is not checked again.

**Test.** The proxy now also reports its QERR in `test/reproductions/testdata/silently_aborted_commands_stall_unit.py --queue-error`.
