# Client.Remove deleted a shared image under a guest

A model tester found it.

**Symptom.** The guest continued, but could not resume its disk after an agent restart.

**Cause.** An NFS REMOVE or RENAME treated a shared image as any ordinary file.

**Fix.** In the root directory, both are refused while an agent or a named `Owner` has the file open. [The decision](../../decisions/users-of-an-image.md) explains the exception for other opens.

**Cost.** `rm` and `mv` on a Linux mount get `EBUSY` for such a file.

**Test.** `TestUsers/RemoveRefusesSharedImageOfOwner`.
