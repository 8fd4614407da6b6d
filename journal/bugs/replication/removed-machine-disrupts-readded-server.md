# A removed machine spoke as the server that was added under its name

Found by a model tester of [the fix for that addition](readded-server-is-dialed-at-old-address.md). Release 0.3.0~pre4 readmitted the machine instead.

**How it showed.** The removed machine booted. About 7 events a second then said that the server had joined with an empty or replaced data directory, and `status` blamed the healthy spare. Guests saw no error.
If a peer also ran on its old configuration, it readmitted the removed machine as leader, and a partition gave two leaders. The units' marks stopped the second each time, and no confirmed image was lost.

**Cause.** By the code, `answerRecoveryRequest` knows a sender only by its name. It commits the removed machine's nonce and answers the spare, so the request repeats.

**Fix.** From cluster version 8 the metadata records the Raft address of each removed server. `server add` of that name copies those addresses into the membership, and no server dials one or accepts a machine that announces one.
That also covers a peer with an old `config.toml`, or one that learns of the change from a snapshot.

Refusing a removed name would be shorter, but ends the replacement of a dead server under its name. Comparing each sender's address with the dialed one would break a renumbering, and peers behind a translation of addresses.

**Cost.** One commit per removal. To move a server back to a removed address, run `server add` again.

**Test.** `TestRemovedMachineIsNeitherDialedNorHeard`, and the script `removed_machine_disrupts_readded_server`.
