# A copy of a hypervisor displaced the running original

A model tester of the guards found it. The original's agent restarted while its copy waited for admission, and the copy was admitted.

**Cause.** The wait kept watching the deleted client, whose silence then read as the age of the term.

**Fix.** The wait ends with a delay status once its client is gone, so the next request watches the successor. A client without a lease starts one.

**Test.** `TestRestartOfThePredecessorIsNoSilence`.

**Cost.** None. Nothing else was tried.
