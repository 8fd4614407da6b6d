# Vhost socket of snapshot refuses guest (open)

A model tester found it in 0.4.0.

**Trigger.** `agent attach IMAGE@SNAP` creates a vhost-user socket.

**Symptom.** It closes every connection.

**Cause.** `serveVhostUser` takes the socket's role, and does not make a snapshot read-only as `resolveName` does.

**Test.** The script `vhost_socket_of_snapshot_refuses_guest`.
