# A write through the server ran again after its session had expired

A model tester of the recent fixes found it. The reply was lost for over 2 minutes, and the repeated write replaced what another host had saved since.

**Cause.** The client asked for the [outcome](request-repeats-after-session-expiry.md) of other requests, but not of a WRITE.

**Fix.** It asks, at the cost of one call. If the server did not know, it at first still repeated the write. A write to an ordinary file now gives `ErrOutcomeUnknown` then,
as do the others of its compound. `GET_REMAINDER` tells a forgotten session from a request without progress, because the record can be evicted between the two calls.

**Tests.** `TestMediatedWriteRepeatsNoCompoundThatHasTakenEffect`, `TestWritesFailOnceTheServerHasForgottenTheirSession`.
