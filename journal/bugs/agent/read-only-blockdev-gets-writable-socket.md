# The libvirt hook gave a read-only disk a writable socket

A model tester of the guards found it. A domain whose `-blockdev` had `read-only=true` took the image, and its real writer could not start.

**Cause.** The hook compared only the top node's option with `on`, and did not follow references between arguments.

**Fix.** It accepts QEMU's four spellings at any depth. A node is also read-only if another names it as `backing`, or as the `file` of a read-only
node.

**Test.** `TestEverySpellingOfAReadOnlyNodeIsRecognized`.

**Cost.** A block commit into a backing node that is named by reference now fails, as it did for a nested one. Nothing else was tried.
