# Attaching a new base image failed the readers of the renamed one

A model tester found it.

**Symptom.** After a forced rename, an import under the old name and `agent attach`, a crash of the agent gives the readers of the renamed image `EIO`.

**Cause.** `addConnectionLocked` refuses a reconnection at a socket that now has another image, because it could be a new disk.

**Fix.** It refuses only a disk that is known to be new: the process has another node there, or had none left when the socket got its new image.

**Cost.** A disk that is unplugged later, while disconnected, and plugged in again at the old path instead of the printed one, still got the old image. That was [fixed later](replugged-disk-reads-renamed-image.md).

**Test.** `test/reproductions/testdata/attach_of_new_base_fails_reader_of_renamed_one.py`
