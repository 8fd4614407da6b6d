# A deleted image on a silent unit turned ENOSPC into a hang

A model tester of open leads found it: a write to a full pool got no answer in 70 s.

**Cause.** Allocations waited for every deleted file, also for one whose layout could not be fenced because its unit was silent.

**Fix.** Only a file that can be reclaimed without the return of a unit makes a shortage temporary. See [the deletion's
entry](false-enospc-after-deletion.md).

**Test.** The end of `TestShortageIsTemporaryWhileADeletedFileCanBeReclaimed`.

**Cost.** The guest gets `ENOSPC`, although the space returns if the unit does. Nothing else was tried.
