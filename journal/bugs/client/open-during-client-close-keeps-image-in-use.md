# An Open during Client.Close keeps its image in use (open)

A model tester found it.

**Symptom.** The `Open` and a write succeed. `Close` fails with `NFS4ERR_CLIENTID_BUSY`, does not save that write, and leaves the image attached.

**Cause.** `Close` lists the inodes once, and `Open` does not check whether it has begun.

**Test.** `test/reproductions/testdata/open_during_client_close_keeps_image_in_use.py`
