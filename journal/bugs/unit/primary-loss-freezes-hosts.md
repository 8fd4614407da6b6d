# The loss of a primary froze Linux hosts

Found by a model tester of stock Linux hosts.

## How it showed

The primary of a pair was killed and stayed down. A Linux host's next write took 121 s.

## Cause

The SCSI layer queues commands until `replacement_timeout` ends, 120 s by default, and `bl_write_pagelist` falls back to the server only when a command
fails. An initiator knows one portal, and a dead process cannot redirect it. A recall does not help: the block layout driver has no `cancel_io`.

## Fix

The settings that `fencefs host add` prints for `iscsid.conf` now include a `replacement_timeout` of 5 s, and pings that detect a silent portal. The write
took 5 s. This relies on [the refusal of abandoned writes](../kernel/late-direct-write-lands-after-newer-write.md).

## Test

`TestStockHostIsAdmittedByAddress` in `test/cli`.

## Cost

Existing hosts need the new settings. After an outage of more than 5 s, Linux uses the server for that unit for 120 s, and for as long as its portal is down.
