# A truncation shrinks a shared image that is in use (open)

A model tester found it.

**Symptom.** `File.Truncate` shrank a `--shared` image under a guest on another host, which then read zeros where it had saved data. `Client.Remove` and `image resize` refused that image as in use.

**Cause.** `checkNoOtherReader` and `checkNoOtherGuest` protect only images, and a shared image is an ordinary file.

**Test.** The script `truncation_shrinks_shared_image_in_use`.
