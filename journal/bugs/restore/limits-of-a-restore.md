# Limits of backups and restores that stay

These come from a model's comparison of the documents and from model testers' leads. Each was judged by reasoning, and no fix was built.

| Limit | Why it stays |
|---|---|
| On a unit below 1 GiB, a backup can expire within a day | The ring's size is fixed when the unit is added. Pacing 16 to 1,000 records would make an allocation wait for 3 minutes to 3 hours |
| Ranges that 0.2.0 allocated on a thin third-party unit may hold old data (script `old_release_leaves_stale_data_on_thin_unit`) | No fix is possible. Hosts write directly and commit whole extents, so the disk and the metadata are the same whether a block holds old data or a guest wrote those bytes. Zeroing it would erase saved data in the second case |
| A backup holds a third-party unit's CHAP secret | The documented restore logs in with it. The file has mode 0600 |

## A lead that is no bug

**`image export` just after `host fence` reports a write.** With a guest that had flushed, none of 24 exports did, idle or reading. With one unflushed write, 5 of 12 did.
The fenced host replays that write during the export, so the report is true.
