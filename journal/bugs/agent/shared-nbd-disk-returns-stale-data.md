# Other hosts did not see a completed NBD write to a shared image

Found by a model tester. A guest's `O_DIRECT` write was invisible to another host for about 200 ms, or until a flush if it was the extent's first. Cluster software expects the single cache of a SAN disk.

**Cause.** The client held the write, and committed a new extent only at a sync. The agent saved each write to a shared image first, but only over vhost-user.

**Fix.** That rule moved into the device that both interfaces share, and then into the client, for every ordinary file. It costs a flush for each write.

**Test.** `TestWriteToASharedImageIsVisibleOnCompletion` in `test/agent`.
