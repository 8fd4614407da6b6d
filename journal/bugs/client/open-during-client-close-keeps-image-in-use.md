# An Open during Client.Close kept its image in use

A model tester found it.

**Symptom.** The File was neither synced nor closed, and `Close` returned `NFS4ERR_CLIENTID_BUSY`.

**Cause.** `Close` listed the Files once, and `Open` did not check for it.

**Fix.** `Open` fails with `fs.ErrClosed` once `Close` has begun.

**Cost.** None.

**Test.** The script `open_during_client_close_keeps_image_in_use`, and `TestUsers/OpenDuringClientCloseFails`.
