# The NBD guest of a deleted image hung after its agent had restarted

A model tester of the connectors found it. It was the cost of [an earlier fix](renamed-image-fails-nbd-guest-permanently.md).

**Cause.** A missing name refused the handshake, in case a reader's image got its name back.

**Fix.** Readers [resume by ID](renamed-image-fails-vhost-guest-permanently.md), so a missing image fails the guest's requests.

**Test.** `TestNBDGuestOfADeletedImageGetsErrorsAfterARestart`.

**Cost.** None.
