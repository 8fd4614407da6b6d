# The idle disks of a recovered host were not in use

A model tester found it.

**Symptom.** After an outage of over two minutes, `image delete` deleted a running guest's read-only and shared images.

**Cause.** Their opens ended with the client, and were repeated only at the next request.

**Fix.** From cluster version 8 the servers keep a lost open until its user is known to have ended. [The decision](../../decisions/users-of-an-image.md) has the options.

**Cost.** The image of a killed Go program with a random `Instance` needs `--force`.

**Test.** The script `recovered_host_leaves_base_image_unprotected`, and `TestOpenWithoutAttachmentOutlivesItsClient`.
