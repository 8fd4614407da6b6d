# Limits of backups and restores that stay

These come from a model's comparison of the documents and from model testers' leads. Each was judged by reasoning, and no fix was built.

| Limit | Why it stays |
|---|---|
| A restore undoes the discards of the last second (script `restore_undoes_last_discard`) | Only a reuse record can show a discard. Their rate is limited to keep a backup for a day, so a discard would wait for up to 176 s on a unit of 1 GiB |
| The guest of a unit that is removed behind a partition reads stale holes (script `guest_of_removed_unit_reads_stale_hole`) | That host and unit cannot tell the partition from a server outage, in which reads continue. The servers cannot tell it from a loss, after which the unit can be given up |
| An agent of 0.2.0 that is already rejoining when the servers are lost [continues its opens](bug-old-agent-survives-restore.md) | It looks like a restarted agent. Refusing that release in every restored cluster would end it, and would also stop such agents at their cluster's next upgrade |
| On a unit below 1 GiB, a backup can expire within a day | The ring's size is fixed when the unit is added. Pacing 16 to 1,000 records would make an allocation wait for 3 minutes to 3 hours |
| A restore loses later images and extents without a flag | Only the lost metadata had their names, and no record shows an allocation. Every restore would need the flag, which would then accept the losses that it can name too |
| Ranges that 0.2.0 allocated on a thin third-party unit may hold old data | Nothing recorded which blocks of an extent the guest wrote, so zeroing any could erase its data |
| A backup holds a third-party unit's CHAP secret | The documented restore logs in with it. The file has mode 0600 |

## Leads that were not shown

- **`image export` just after `host fence` reports a write.** A model tester could not repeat it in 8 tries. The fenced host's replay of its unflushed writes would explain it.
- **`host remove` and a restore forget which Linux client has a host's initiator.** Not reproduced. A removal changes the host's CHAP secret, and keeping the owner would deny layouts to its replacement.
- **`certificate rotate-authority finish` succeeds without a rotation.** An interrupted `finish` leaves the same state, and has to be repeatable.
