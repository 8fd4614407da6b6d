# An image in a directory escaped the operator's commands

A model tester of the clients found it. After `mv vm archive/` on a mount, `image list` was empty and `host evacuate` moved nothing.

**Cause.** The commands address the root directory, but a rename checked neither an image's new directory nor its new name.

**Fix.** From cluster version 3, a rename or link of an image needs a valid image name in the root directory. An image that is elsewhere already can
be moved back.

**Test.** `TestImageKeepsANameThatCommandsCanAddress`.

**Cost.** Such a `mv` or `ln` now fails with `EINVAL`. Nothing else was tried.
