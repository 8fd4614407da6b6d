# The 207th File that wrote one ordinary file got an error

A model tester of the core found it without any fault.

**Cause.** The label of the retention log names every File that has written, and has a fixed size. A path of over 8 KiB exceeded it too.

**Fix.** The log is empty when a writer is added, so the oldest writers are left out until they write again. The path is shortened.

**Test.** `TestManyFilesWriteOneFile`.

**Cost.** Such a File's next write first saves the log.
