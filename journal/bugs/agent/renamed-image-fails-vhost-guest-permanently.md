# A rename failed a read-only vhost-user disk at an agent's restart

A model tester of the connectors found it. The guest still got errors after the image had its name back.

**Cause.** The agent resumed every disk by name, although a rename revokes no reader.

**Fix.** It resumes a read-only disk by the image's ID if the name is missing or denotes another image. A missing image is then permanent over both protocols.

**What failed.** Refusing the connection until the name returned, as NBD did: QEMU 7.2 never reconnected, and the guest hung.

**Test.** The script.

**Cost.** One more option of the Go client, `OpensByID`.
