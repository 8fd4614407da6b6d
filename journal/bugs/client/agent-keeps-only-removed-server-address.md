# Agent keeps only removed server address

A model tester found it in 0.4.0.

**Trigger.** The only server is replaced, removed and stopped within 2 s.

**Symptom.** Agents dial only its address, so first writes wait while `status` is healthy.

**Cause.** A client learns the members every 2 s, and `server remove` does not wait for that.

**Fix.** `server add` returns only after `ServerListLifetime` and two heartbeats, so every connected host has the new address before a removal can follow. It takes 2.8 s longer. A host that is silent for that whole time cannot be told.

**Test.** The script `agent_keeps_only_removed_server_address`.
