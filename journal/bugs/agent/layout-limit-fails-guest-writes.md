# At the limit of layouts a guest got EIO

A model tester of the servers found it. With 32,768 layouts or claims on its host, a guest could not write.

**Cause.** Taking an image needs a layout, and has no mediated form for a client that retains writes.

**Fix.** From cluster version 3, the write layout of an image and that of a replay are exempt from the limit. The limits of attachments and claims
bound them.

**Test.** `TestImageCanBeTakenAtTheLimitOfLayouts`.

**Cost.** A host can exceed the limit by its images. Claims still do not expire, so a host that is full of them uses the server for ordinary files.
