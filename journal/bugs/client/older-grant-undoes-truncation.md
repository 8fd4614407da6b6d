# An overtaken grant restored the size from before a truncation

A model tester found it by reading.

**Symptom.** With two reads of an ordinary file in flight around another host's truncation, a read past the new end returned zeros instead of `io.EOF`.

**Cause.** `newFetchCall` applied the size of each reply, in any order. A truncation does not recall a layout before the new end.

**Fix.** Only the reply with the newest layout stateid sets the size. A grant cannot hide the host's own append, since a mutation of an ordinary file waits for every earlier request.

**Cost.** None.

**Test.** `TestGrantFromBeforeATruncationDoesNotRestoreTheSize`
