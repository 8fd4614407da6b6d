# A stopping agent used guest memory after it had closed the connection

A model tester of the connectors found it in the code. It was not reproduced with a guest.

**Cause.** At SIGTERM the agent closed each vhost-user connection at once, and then synced for up to 2 s. A request that was still active could fill or read
a buffer that the guest had reused after a reset.

**Fix.** The connection stays open until its requests have completed, or the process has exited. QEMU cannot complete a reset before that.

**Test.** `TestConnectionOutlastsTheRequestsThatUseGuestMemory`.

**Cost.** A guest that stops its rings in that time loses its connection during a message exchange, which can stall the disk under QEMU 7.2.

**Rejected.** Mapping anonymous memory over the guest's would make a waiting write store zeros.
