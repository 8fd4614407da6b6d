# A write through the server ran again after its session had expired

A model tester of the recent fixes found it. The reply was lost for over 2 minutes, and the repeated write replaced what another host had saved since.

**Cause.** The client asked for the [outcome](request-repeats-after-session-expiry.md) of other requests, but not of a WRITE.

**Fix.** It asks, at the cost of one call. If the server does not know, it still repeats the write, because omitting it could lose it.

**Test.** `TestMediatedWriteRepeatsNoCompoundThatHasTakenEffect`.
