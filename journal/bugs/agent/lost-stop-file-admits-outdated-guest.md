# An outdated restored guest ran once its stop file was lost

A model tester of the fixes suspected it, and a test confirmed it. The guest was restored paused, the agent restarted without its `stopped-*` file, and the guest then used the image.

**Cause.** Only that file in the runtime directory held the expected fingerprint, and a missing one also stands for running rings.

**Fix.** The attachment's record holds it too, until the rings have started.

**Test.** `TestOutdatedVhostUserGuestStaysRefusedWithoutItsStopFile`.

**Cost.** One write to the data directory at a restored guest's first start. If that fails, the guest gets I/O errors after the agent's next restart.
