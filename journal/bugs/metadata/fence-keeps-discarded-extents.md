# A fence leaves discarded extents allocated (open)

Reproduced by the model that fixed the client. [A related entry](../agent/migration-keeps-discarded-extents.md) has its cause, and why it stays.

**Test.** The script `fence_keeps_discarded_extents`, as an expected failure.
