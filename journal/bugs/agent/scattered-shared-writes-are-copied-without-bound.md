# Scattered writes to a shared image were copied without a bound

A model tester found it by reading.

**Symptom.** A vhost-user guest could make its agent allocate a copy of every write in its rings, whose buffers may all be the same memory.

**Cause.** `resendGuard` gathered each write into one buffer, outside every budget.

**Fix.** The queue gathers them into its bounce buffers, which count against the session's 64 MiB.

**Cost.** Once such writes hold 64 MiB, as in a server outage, that disk's other requests wait.

**Test.** `TestGatheredWritesOccupyABoundedNumberOfBytes`
