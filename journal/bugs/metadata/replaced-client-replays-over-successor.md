# A replaced process replayed over its successor

Found by a model tester of the clients, and by a model tester of lost writes. A paused Go client was replaced by a process with the same `Owner` or
`Instance`. When it continued, it rejoined and replayed its old write over the saved one. With the same `Instance`, the two also fenced each other in
a loop.

## Cause

Attachments and claims were identified by names that both processes share, so the server could not tell a replay from a resumption.

## Fix

Each client has a random `RetentionID`, which only a successor that finds its logs inherits, through their labels. From cluster version 3, claims
belong to it, and an attachment records that of its last opener. A client that continues with what it knows uses REBIND_ATTACHMENT, which is refused
after another process has opened the attachment, as is every call that names it. Before it replaces an expired session, a client waits until no other
process answers under its `Instance`.

## Test

`TestRecovery/ReplacedProcess` and `TestRecovery/ReplacedProcessWaits` in `client`.

## Cost

One log entry for each new session, three companion procedures and two stored fields. A client with `Instance` and no `RetentionDirectory` no longer
has to drop the writes of ordinary files at an expiry.

## Rejected

A count of the bindings of an attachment: after a lost reply and a second expiry, a client would present an old count and lose its own writes. It
would not cover ordinary files either.

`TestRecovery/ReplacedProcessWaits` failed once on a busy machine: the replaced process asked between its successor's first session and that
successor's declaration, and was let in. The server now delays it while a client of less than 5 s has declared nothing.
