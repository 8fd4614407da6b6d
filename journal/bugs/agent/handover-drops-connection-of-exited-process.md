# A handover drops the connection of a process that has exited (open)

**Found by** a model tester.

**How it showed.** A connection whose socket had passed to another process worked until an orderly restart of the agent, which closed it.

**Cause.** The next agent identifies the peer again from `/proc`, and ends the attachment of an exited process.

**Script.** `handover_drops_connection_of_exited_process`.
