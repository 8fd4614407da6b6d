# One guest could use up a shared image's attachments

A model tester of the guards found it. One guest's 64 export tags kept every other guest of the host from a read-only base image.

**Cause.** The limit was for each image, but guests have their own sockets.

**Fix.** The limit is for each socket. `TestOneGuestGetsASmallShareOfTheAgent` shows it. It costs nothing.
