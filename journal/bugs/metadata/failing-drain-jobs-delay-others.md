# Failing drain jobs held up the others

A model tester of the servers found it: beside failing drains, an image moved 32 MiB in 100 s instead of 256 MiB in 2.2 s.

**Cause.** Each step repeated a temporary error for 15 s, on the only drain worker.

**Fix.** A step makes one attempt, and the job's back-off repeats it. Pending zeroing is a pause, since `status` would otherwise warn of a healthy
drain.

**Test.** `TestDrainWithoutADestinationDoesNotOccupyItsWorker`.

**Cost.** After a short outage of its destination, a drain resumes up to a back-off later. The first version of the fix lost the batch size, which the
drain tests caught.
