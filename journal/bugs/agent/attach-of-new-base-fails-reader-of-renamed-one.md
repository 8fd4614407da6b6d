# Attaching a new base image fails the readers of the renamed one (open)

A model tester found it.

**Symptom.** After a forced rename, an import under the old name and `agent attach`, a crash of the agent gives the readers of the renamed image `EIO`.

**Cause.** `addConnectionLocked` refuses a reconnection at a socket that now has another image, because it could be a new disk.

**Test.** `test/reproductions/testdata/attach_of_new_base_fails_reader_of_renamed_one.py`
