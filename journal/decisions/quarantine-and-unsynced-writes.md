# Quarantine and unsynced writes

## Problem

A unit whose replicas all boot without their disks is quarantined. The client took that for a final verdict, and dropped the acknowledged
writes that it had not synced. But the quarantine ends when a disk returns, and the usual cause is a volume that was not mounted.
A test that hides and reveals a disk under four open files showed the loss.

## Options

1. **Wait, as for a unit that is down.** Guests would see only a delay. But a unit that has really lost its disk would hang them with no
   error, and the manual promises errors for it.
2. **Keep the records as rejected writes** (chosen). Requests fail while the quarantine lasts, and the next sync after it saves them.
   That state already returns an image's layout on a recall, survives an agent restart, and reports the loss at a close.

Moving a log to the server needs its direct commands settled. No login can do that here, but a unit has ended all its sessions before it is
quarantined. The file's other units still need their logins first.

An ordinary file whose host was also fenced waits instead. Its records may be written only after their ranges are regranted, and the server
refuses that during the quarantine. An image needs no regrant, because the server checks its attachment at each write.

The price: a guest still gets I/O errors meanwhile, unless its disk has `werror=stop,rerror=stop`.

## Giving up the unit

`image delete --force` first revokes the attachments, which waited for every layout to end. A fenced layout ends when its unit confirms the
fence, and a lost unit does that only by being removed, which needs its images deleted. The revocation now ignores layouts whose fence has
begun. They still block the storage.
