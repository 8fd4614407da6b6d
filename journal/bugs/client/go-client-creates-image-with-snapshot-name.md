# Client.Create accepted a name with @

A model tester found it.

**Symptom.** The image hid the snapshot of that name.

**Cause.** Only the admin API checked a new name.

**Fix.** The companion procedure checks it too.

**Cost.** None.

**Test.** The script `go_client_creates_image_with_snapshot_name`.
