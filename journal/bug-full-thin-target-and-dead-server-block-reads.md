# While a server is down, a full thin target blocks opens (open)

A model tester of the recent fixes found it. The only unit was a third-party target that rejected every write, and a follower stopped. A read-only export could not be opened.

**Cause.** An open is a logged change, and its reply [needs a mark](bug-dead-server-and-empty-unit-stall-other-units.md), which is a write.

**Not fixed.** A reply without a mark could show a state that a revert then undoes, so the rule stays. No other fix was tried.

**Test.** The script `full_thin_target_and_dead_server_block_reads`, as an expected failure.
