# A second fence deleted an open file without a name

A model tester of the recent fixes found it. A Go client was fenced while a replay waited over 2 s for a slow unit. A removed file that it had open was then gone.

**Cause.** [The client replaced its session](../metadata/interrupted-replay-blocks-next-key.md) to get its next key, which ended all its opens.

**Fix.** That change is undone, since the stall that it cured loses no data. The server now ends an interrupted replay instead.

**Test.** The script `second_fence_deletes_open_removed_file`.

**Cost.** Before cluster version 6, the next key waits for a replay whose unit has failed.
