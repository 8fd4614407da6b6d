# A block copy's target that reconnects before its source erases the image

A model tester found it.

**Symptom.** A block copy onto its own image starts during an agent outage, the guest makes a request, and the target reconnects first. The job erases the image and reports success.

**Cause.** `replaceNodeLocked` in `internal/agent/nbd_nodes.go` forgets every closed node at the first reconnection. `hasSecondConnection` then finds no source, and the target gets no guard.

**Fix.** [No connection is matched to a node](../../decisions/users-of-an-image.md#no-connection-is-matched-to-a-node) any more. A closed node is remembered until its retries would have ended, and the erasure waits for it.

**Cost.** That of [the retrying disk](retrying-disk-lets-block-copy-erase-its-source.md).

**Test.** `test/reproductions/testdata/target_that_reconnects_first_erases_its_source.py`
