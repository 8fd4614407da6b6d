# Writes that a unit rejects after they have completed

## Problem

A write completes once the client has a copy. If the unit then refused it, the client closed the session and replayed the log, for
ever. Two causes are permanent: a full file system under the unit, and a write to a part of a block whose checksum fails. The image's
flushes, reads and trims hung, and each attempt ended the session that the host's other images share.

## Options

| Option | Verdict |
|---|---|
| Fail one sync and drop the writes, as Linux's page cache does | No. QEMU pauses at `ENOSPC` and repeats the flush on resume, which would then succeed without the data |
| Drop them and fail the handle permanently | No. A full disk would end every guest that wrote at that moment, and is meant to pause them |
| Keep them in the pipeline, and retry at each sync | Not built. Later writes pile up behind them until the log is full, and then not even the overwrite that repairs the block fits |
| Find the failing records by bisection, and keep only those | Not built. While any record is unsaved no sync may succeed, so saving the others promises nothing |
| Keep the log, and send later mutations through the server at once | Chosen |

The chosen state reuses the mediated log, so it is the same on the direct path, on the mediated path and after a fence. It adds one
nil check to a write. A mutation in this state gets its own result, so the log cannot grow; it costs a round trip through the leader.

A mutation that overlaps the log must remove the old records, or a retry would undo it. Editing descriptors in place needs two stores
to cut the head off a record, so a crash could misplace data. The log is instead built again and renamed over the old one.

## What the first version got wrong

- It dropped the records when their File closed. A restarted agent replays a log and closes the File before the guest has reconnected,
  so a restart turned a paused guest into a failed one. Such a File now stays open for two minutes.
- Dropping them at a recall would have let `image relocate` or a drain destroy them. An image now returns its
  layout and keeps the log, which is safe because the server checks the attachment. An ordinary file has no such check, and reports the loss.

A migration is safe because its source must sync, and that fails. An interface that migrates without a flush, as vhost-user does, must first
refuse a destination while the holder has rejected records: the recall that makes a holder write-through cannot save them.

## Which errors

Everything with a sense key is a rejection, except unit attentions, aborted commands and NOT READY with code 04h. NOT READY with other codes
counts because Linux LIO reports the failure of its backing store that way. A rejected *flush* still ends the session: the target may have
dropped other files' cached writes, and need not report that twice.
