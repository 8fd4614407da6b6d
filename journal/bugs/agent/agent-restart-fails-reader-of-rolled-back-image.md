# An agent restart failed a reader of an image that was once rolled back

A model tester found it.

**Symptom.** A guest that opened an image read-only beside its holder cannot reconnect after an orderly agent restart, if the image was ever rolled back or shrunk.

**Cause.** The first open is for writing, so the agent records generation 0. `reopenLocked` resumes it as a reader, and compares that with the generation of the readers.

**Fix.** Every read-only File has the generation of the readers, also one with an attachment.

**Cost.** One more call to open such a File.

**Test.** `test/reproductions/testdata/agent_restart_fails_reader_of_rolled_back_image.py`
