# Space that was allocated past the end could not be discarded

A model tester of the core found it without any fault.

**Cause.** The client shortened every discard to the file's size.

**Fix.** A discard that is long enough to free extents goes to the server whole. As before, only a truncation that reduces the size frees anything.

**Test.** `TestDiscardFreesAnAllocationPastTheEnd`.

**Cost.** Such a discard recalls other hosts' layouts past the size. While the client has rejected writes of the file it is still shortened, since it would have to save them first.
