# An open stopped the image's guest during a server outage

Found by reading the code. If the servers stopped answering between the lookup and the OPEN of a second File, the holder's overwrites on that host waited too.

**Cause.** The OPEN was a step, during which nothing else starts on the file.

**Fix.** Beside other Files it is a call, which they pass, if it is read-only or one of them has an attachment.

**Test.** `TestBlockedRequests/OpenDelaysNoOtherFile`.

**Cost.** None.

**What remains.** Any other open for writing is a step, because it [gives the host access to a shared image](../metadata/forced-shared-writer-regains-access.md) before
the client knows which Files were revoked. So is the fetch of the size in the first open after a resize.
