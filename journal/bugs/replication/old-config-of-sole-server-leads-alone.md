# A server with its disk and configuration from before `server add` led alone

A model reproduced it, as the remainder of [the old disk's bug](old-disk-of-sole-server-leads-alone.md). The cluster had one third-party unit. After a
power loss the first server led alone, gave saved blocks to another image, and the two intact servers adopted its log.

**Cause.** That server knows no other, so only a unit can expose it. A third-party unit held no mark, and the mark of any other could be 10 s older than the addition.

**Fix.** Third-party units [take marks](reverted-server-undoes-rename.md), and `server add` waits for a witness. With only that, the server resigned but
nobody led: the rebooted servers took its log as their vote floor, and it asked none of them for theirs. A server that lacks a mark now reports no log to a
server that it does not list, and sends its comparisons to each server with which it has a conflict.

**Test.** `TestSoleServerThatLacksAMarkAdoptsTheLogOfAddedServers`, `TestWaitForWitnessesSwapsAlthoughEveryServerConfirms`.

**Cost.** One swap per `server add`.
