# Agent stop after close keeps layout

A model tester found it in 0.4.0.

**Trigger.** An agent gets SIGTERM within milliseconds of a guest's close, and a unit without a mirror in sync then reboots together with that host.

**Symptom.** The agent has kept its layouts, and has not saved that guest's unsynced writes. The unit waits.

**Cause.** SIGTERM cancels the context of the file's close. The final sync of that file then fails, and `suspend` returns no layout of any image.

**Fix.** The close outlasts the agent's context, and the final sync waits for its result. Each image that is synced returns its layouts, whatever the others do. There is no cost.

**Test.** The script `agent_stop_after_close_keeps_layout`.
