# Vhost socket of snapshot refuses guest

A model tester found it in 0.4.0.

**Trigger.** `agent attach IMAGE@SNAP` creates a vhost-user socket.

**Symptom.** It closes every connection.

**Cause.** `serveVhostUser` takes the socket's role, and does not make a snapshot read-only as `resolveName` does.

**Fix.** `createSocket` gives the vhost-user socket of a snapshot the read-only role, and keeps its path. That costs one more request to the leader for each attach of a name with `@`.

**Test.** The script `vhost_socket_of_snapshot_refuses_guest`.
