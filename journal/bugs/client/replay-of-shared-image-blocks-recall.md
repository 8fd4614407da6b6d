# The replay of a shared image blocks a recall (open)

A model tester found it in a run with random faults. Release 0.4.0 has it too.

**Symptom.** A host with scattered writes of a shared image was paused for 2.6 s, and fenced. It was then fenced four more times for an unreturned layout, 10 s apart. The image's requests waited for up to 49 s, and three got `EIO`.

**Cause.** The host's goroutines show a replay that keeps failing, while other hosts wait for a range that it has got again. By reading, `regrantRuns` keeps its first runs while it asks for a later one.
Once one of them is recalled, `cancelRecalledWaiters` refuses each request of that client that has to wait, and the client answers no recall before its replay ends.

**Test.** The script `replay_of_shared_image_blocks_recall`.
