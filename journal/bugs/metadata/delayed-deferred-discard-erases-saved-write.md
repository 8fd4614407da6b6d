# A delayed deallocation erased another host's saved write

A model tester of the core found it. The DEALLOCATE of a deferred discard waited for a session slot, while the guest migrated, the destination wrote there,
and `image move` gave the image back.

**Cause.** Freeing an earlier discard's range is right only under the layout that has kept it zero, but the request named only the open. A discard that was widened
to its run had the same fault across a fence.

**Fix.** Both requests are conditional: the leader checks, under its hold, that the sender still has a write layout. The client takes none while one is unanswered.
An empty TEST_STATEID carries the condition, because it needs the slot's protection against duplicates, and an earlier server must accept it.

**Tests.** `TestDelayedDeallocationErasesNoLaterWrite`, `TestNoImageIsTakenDuringADeallocation`, `TestWidenedDiscardFreesOnlyItsOwnRangeAfterAFence`, and the script `delayed_deferred_discard_erases_saved_write`.

**Cost.** A refused range stays allocated until the next discard. The protection needs an upgraded leader and client.

**Rejected.** Awaiting the reply before the layout's return and the next key. A deallocation that waits for a dead unit would then stall the whole host.

A delayed mediated write needs no condition, by a reading of the code. It has not completed and changes only its own bytes, like one that the holder submits after the move.
