# One of two names of a shared image was removed beside its user

A model tester found it by reading.

**Symptom.** The name that a guest had opened could be removed or replaced without `--force`, so its next reconnection failed.

**Cause.** `Remove` checked the users only for the last link.

**Fix.** From cluster version 8 it checks them for every link.

**Cost.** A name that no user has opened is protected too.

**Test.** `TestSharedImageWithAUserKeepsEachOfItsNames`
