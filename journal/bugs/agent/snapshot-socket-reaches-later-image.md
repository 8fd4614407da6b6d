# A snapshot's socket reached the snapshots of a later image

A model tester found it.

**Symptom.** Through the socket of a deleted snapshot, a client listed, compared and held open the snapshots of a later image of that name.

**Cause.** Bitmaps were found by name, and stayed open after a refused export.

**Fix.** Listing and opening a bitmap check the socket's image, and a refusal closes the bitmaps.

**Cost.** One lookup for each.

**Test.** The script `snapshot_socket_reaches_later_image`.
