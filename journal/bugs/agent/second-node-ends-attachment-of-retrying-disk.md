# Closing a second node ended the attachment of a retrying disk

**Found by** a model developer, by reading.

**How it showed.** After an agent's outage, a QEMU opened and closed a second node while its disk slept between two attempts to reconnect. `image delete` then succeeded without `--force`.

**Cause.** A closed socket did not keep the attachment, because every disk that reconnects for its unplug leaves one.

**Fix.** The agent records whether [an attempt of that node may have failed](../../decisions/users-of-an-image.md#polling-the-nodes). Only such a node keeps the attachment, until it is forgotten.

**Cost.** If a disk has made a request during its agent's outage, and is unplugged within 20 s of that agent's start, its image stays in use for the rest of that time.

**What remains.** The milliseconds between the close of a socket and a first attempt that succeeds.

**A second reading.** That has neither a proof nor an attempt. Keeping the attachment for a second after every closed socket would narrow it, and delay each command that follows an unplug.

**Test.** The script `second_node_ends_attachment_of_retrying_disk`.
