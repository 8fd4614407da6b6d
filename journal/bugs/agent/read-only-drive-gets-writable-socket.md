# A read-only -drive still got a writable socket

A model tester of the fixes found it. QEMU also takes `media=cdrom`, and `readonly` without a value, as read-only.

**Cause.** The [fix for -blockdev](read-only-blockdev-gets-writable-socket.md) knew neither.

**Fix.** The hook recognizes both.

**Test.** `TestEverySpellingOfAReadOnlyNodeIsRecognized`.

**Cost.** None. Nothing else was tried.
