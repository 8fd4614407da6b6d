# A storage migration erased the idle shared image of a recovered host

A model tester found it.

**Symptom.** The block job was not refused, and erased the image.

**Cause.** The sources of a shared image were found by their opens, which had ended with the client.

**Fix.** They are found among its users. From cluster version 8 the servers keep a lost open until its user is known to have ended. [The decision](../../decisions/users-of-an-image.md) has the options.

**Cost.** The image of a killed Go program with a random `Instance` needs `--force`.

**Test.** The script `recovered_host_lets_migration_erase_shared_image`.
