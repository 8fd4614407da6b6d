# Agent keeps only removed server address (open)

A model tester found it in 0.4.0.

**Trigger.** The only server is replaced, removed and stopped within 2 s.

**Symptom.** Agents dial only its address, so first writes wait while `status` is healthy.

**Cause.** A client learns the members every 2 s, and `server remove` does not wait for that.

**Test.** The script `agent_keeps_only_removed_server_address`.
