# A ring stopped when the machine had no more AIO contexts

A model tester found it in 0.4.0, with a seccomp filter.

**Symptom.** With `fs.aio-max-nr` used up, a `ring` unit started, and later exited with "the store has failed". No data was lost.

**Cause.** Each of 16 contexts was created at its first use, and an `EAGAIN` from `io_setup` counted as a failed write. They were used in turn, so even an idle store soon needed all.

**Fix.** A store starts only with one context, and otherwise names the sysctl. It creates another only while all are busy, and waits for an idle one if that fails.

**Cost.** None.

**Test.** `TestBatchesShareAContextIfTheMachineHasNoMore`.
