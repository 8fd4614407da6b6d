# Damaged tags beyond a unit's end crashed it at every start

A model tester of the fixes found it. The unit's size was no multiple of 8 MiB, and a sector of `tags` after its last block was scrambled.

**Cause.** A page of tags covers four regions, and the start collected those beyond the unit too.

**Fix.** It ignores them. **Cost.** None.

**Test.** `TestTagsBeyondTheLastBlockAreIgnored`.
