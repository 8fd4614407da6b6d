# Identity and certificate rotation

Five kinds of connection need mutual authentication, a host's credentials must be useless for anything else, and
rotation must need no restart. These choices were made by argument; there was nothing to measure.

| Question | Rejected | Chosen |
|---|---|---|
| What a certificate names | Addresses. Every node of a local cluster is 127.0.0.1, and a hypervisor that shares a machine with a server would pass as that server | Node name and role, checked in `VerifyConnection`. The cost: curl cannot authenticate a server |
| Files | Key, certificate and authority apart. A reload between two copies sees a key that does not match | One PEM file, replaced by one rename |
| Reload | SIGHUP, which an operator can forget; a timer, which tests must wait for | A `stat` at each handshake. An invalid file, or another node's, is logged and ignored |
| Revoking a host | A revocation list, which must reach every server | A tombstone in the replicated state. Hosts present certificates only to servers |
| Revoking anything else | The same list | Replacing the authority in three stages, each compatible with the one before |

## What went wrong

The server first refused a removed host by closing its connection after the handshake. A client cannot tell that
from an outage, and outages block I/O, so `TestRemovedHostIsRefused` hung until its 90 s timeout. The server now
completes the connection and answers EXCHANGE_ID with NFS4ERR_ACCESS, which the client treats as permanent.
