# `backup --server` omitted the end of the server's log

Found by a model tester of the core, and by a model tester of the operator's tools.

## Symptom

All servers were killed just after a flush. The saved state of the intact one lacked that flush's extents, and the restore gave zeros.

## Cause

It saved the applied state. A server stores its commit index lazily, so after a restart without a quorum its last committed entries stay unapplied.

## Fix

Without a leader, the server applies the rest of its log to the copy, if no unit knows a later term. Otherwise it applies the entries up to the latest mark among them. If no unit answers, it refuses.

## Test

`TestBackupOfAServerHasTheEndOfItsLog`.

## Cost

The command can wait 5 s for a silent unit.

## Rejected, and remaining

Applying every entry is unsafe. A later leader may have replaced an allocation and given its blocks to another image, which no reuse log shows.
