# After another host's truncation, a client answered from the old size

A model tester of the core found it without any fault. A mediated listing had regions beyond the end, and a read at the end returned zeros that a later write had added.

**Cause.** The client replaced SEEK's end of the file by its own size. It ordered a write only behind the reads of its blocks, although growth changes each read that reaches the end.

**Fix.** A listing ends where the server says. A write that may grow an ordinary file waits for the mediated reads below it.

**Tests.** `TestListingEndsAtAnotherHostsTruncation`, `TestReadAtTheEndPrecedesALaterAppend`.

**Cost.** That wait applies to every write without a layout.
