# A second machine under a host's name

A booted copy of a hypervisor's disk looked like a reboot. Its agent replaced the original's NFS client, took the recorded guests for exited,
and detached them. Then the two agents fenced each other several times a second.

A restart must stay immediate, so the server has to tell it from another machine. The options were reasoned through:

| Option | Problem |
|---|---|
| Wait for the predecessor's silence in every case | Each restart of an agent stalls its guests for the wait |
| The boot id in the RPC principal, for RFC 8881's `NFS4ERR_CLID_INUSE` | The upgrade from 0.2.0 changes the principal, and would stall guests for a lease |
| A new field of the client | It protects nothing until the cluster version rises |
| A hash of the boot id in half of the client's verifier | Chosen. It is replicated already, and 0.2.0's ASCII verifiers are recognizable |

A reboot and a copy still look alike, and only the predecessor can tell them apart. The leader refuses after three further lease renewals, since
one may have been delayed in the network, and admits after a lease of silence, which a real reboot has already spent.

Two holes remained.

- A refused copy that keeps trying gets in during the original's next outage. So a refused agent without guests exits with a status that systemd
  does not restart, and drops the copied records. One with running guests keeps trying.
- A copy that boots during an outage is admitted. It must then not detach the original's guests, although a rebooted host should. The addresses of
  the physical network devices decide. A wrong "other machine" only leaves images attached until their next open.

Not covered: a copy that includes the memory, and so the boot id; and a copy with the same device addresses that boots while the original is silent.
