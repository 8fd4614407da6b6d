# A slow secondary keeps a new leader from using its pair

Found by a model tester. Release 0.4.0 recovered after 72 s.

**How it showed.** An in-sync secondary took 3 s per sync, and the leader was restarted while a guest of another unit kept flushing. A first write on the slow pair had not completed after 150 s, and `status` was healthy.

**Cause.** A swap of the unit's mark takes two syncs on each replica, but its request has a fixed timeout of 5 s. Each retry has a newer mark, and so needs those syncs again. A new leader's data session waits for a swap.

**Fix.** The swap and the withdrawal of writable ranges use `callWithRisingTimeout`, as a reconciliation does. Each first costs an attempt of 5 s, and the write in the script still takes 69 s.

**Test.** `test/reproductions/testdata/slow_secondary_stalls_new_leader.py`.
