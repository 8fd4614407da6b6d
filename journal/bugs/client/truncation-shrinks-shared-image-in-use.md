# A truncation shrank a shared image that was in use

A model tester found it.

**Symptom.** `File.Truncate` shrank a `--shared` image under a guest on another host, which then read zeros where it had saved data. `Client.Remove` and `image resize` refused that image as in use.

**Cause.** `checkNoOtherReader` and `checkNoOtherGuest` protect only images, and a shared image is an ordinary file.

**Fix.** From cluster version 8, `checkNoOtherNamedUser` applies the rule of a removal to the users of other clients.

**Cost.** Go programs on several hosts that open one file of the root directory with an `Owner` can no longer shrink it. A refusal scans that directory, and each shrink asks about detached users.

**Test.** `TestTruncationOfASharedImageIsRefusedBesideANamedUser`, and the script `truncation_shrinks_shared_image_in_use`.
