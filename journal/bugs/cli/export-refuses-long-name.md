# An export or backup to a long file name failed

A lead of a model tester of the operator's tools.

**How it showed.** An output name of 250 bytes failed with "file name too long", although the file system accepts 255.

**Cause.** The temporary file's name adds up to 16 bytes to it.

**Fix.** A name that leaves no space for them is replaced by its SHA-256 in the temporary name.

**Test.** `TestLongestNameIsWritten`.

**Cost.** None.
