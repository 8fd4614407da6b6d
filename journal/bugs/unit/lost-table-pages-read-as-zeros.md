# Lost table pages read as zeros

A model tester of the fixes found it; no release has it. After `index` and `copies.v1` had lost one page, 512 saved blocks read as zeros, and the resynchronization erased the secondary's copy.

**Cause.** [A fix for never-written space](damaged-tags-of-unwritten-region-give-eio.md) cleared the tags, which were the only evidence.

**Fix.** That is undone. **Cost.** Its bug is open again.

**Test.** The script.
