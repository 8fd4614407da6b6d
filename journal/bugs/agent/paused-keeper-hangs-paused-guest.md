# Paused keeper hangs paused guest (open)

A model tester found it in 0.4.0.

**Trigger.** `keep-connections` is paused for over 10 s while the agent restarts.

**Symptom.** The monitor of a paused vhost-user guest hangs at `cont`.

**Cause.** `Client.Adopt` is called once and drops its error, and the keeper's connections are then neither served nor released.

**Test.** The script `paused_keeper_hangs_paused_guest`.
