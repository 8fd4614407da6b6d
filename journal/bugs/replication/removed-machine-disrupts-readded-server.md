# A removed machine speaks as the server that was added under its name (open)

Found by a model tester of [the fix for that addition](readded-server-is-dialed-at-old-address.md). Release 0.3.0~pre4 readmitted the machine instead.

**How it showed.** The removed machine booted. About 7 events a second then said that the server had joined with an empty or replaced data directory, and `status` blamed the healthy spare. Guests saw no error.
If a peer also ran on its old configuration, it readmitted the removed machine as leader, and a partition gave two leaders. The units' marks stopped the second each time, and no confirmed image was lost.

**Cause.** By the code, `answerRecoveryRequest` knows a sender only by its name. It commits the removed machine's nonce and answers the spare, so the request repeats.

**Not attempted.** The fix changes the admission of a server with a lost disk, and there was no time to test that against reverts and renumbering.

**Left to try.** Put the sender's own address into its recovery request, and ignore one whose address is not the one that the leader dials.

**Test.** The script, as an expected failure.
