# A shared image's writer regained its access after --force

A model tester of the fixes found it. After a forced shrink, a new open on the same host, or a restart of its agent, let the ended guest write again.

**Cause.** [The first fix](forced-overwrite-keeps-shared-writer.md) made the opens read-only. But a layout belongs to the client, so any new OPEN
served all of a host's handles, and the server recorded nothing about a handle. A fenced writer also kept its claim, and replayed under it.

**Fix.** From cluster version 4, `--force` starts a new generation of the file and deletes its claims. After each OPEN for writing, and before any other
request of the file, the client fetches the generation and fails its Files of earlier ones. The agent's record holds it across a restart. A Linux host
cannot tell its descriptors apart, so it gets a broken claim, which refuses all its writes until it has closed the file.

**Test.** `TestRevokedWriterOfAnOrdinaryFile`, `TestRevokedStockWriterOfAnOrdinaryFileWritesOnlyAfterAClose`, and the script
`forced_shared_writer_regains_access --restart`.

**Cost.** One more call, without a log entry, for an open for writing. An agent of an earlier release does not make it, and keeps the bug.

**What failed.** Deleting the opens made the client renew its key for ever. Making them read-only ended the guest only until the host's next OPEN.
