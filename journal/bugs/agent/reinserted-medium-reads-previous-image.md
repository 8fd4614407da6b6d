# A newly plugged disk read the previous image of its name

A model tester found it.

**Symptom.** A read-only disk was unplugged while disconnected, and its image was replaced. A new disk on the printed socket read the old image.

**Cause.** The attachment outlived the unplug, and only a first open compared its image with the socket's. The handover of connections later hid that for an orderly restart, so the script now kills the agent.

**Fix.** While a running process has another image at a path, `attach` prints a second socket, and a disk that is known to be new is refused at the first.

**Cost.** None.

**Test.** The script `reinserted_medium_reads_previous_image`.
