# A clock step admits an outdated NBD save (open)

Reproduced by a model tester of the fixes. [A related entry](bug-current-save-is-refused.md) has its cause, and why it stays.

**Test.** The script `clock_step_admits_outdated_save`, as an expected failure.
