# Contradictions between the documents

**Problem.** A model that listed the promises of release 0.4.0 found 21 places where two documents disagreed. The easy remedy, to copy the weaker statement over the stronger, would have hidden bugs.

**Rule.** Where the product keeps the stronger statement, both documents now make it. Where it does not, the promise stays, and links to its exception in the known issues or the fault model.

| Disagreement | Outcome |
|---|---|
| The requirements want every unit to preempt before a reissue; the manual only those in service | Open, and now a known issue. A unit out of service delays only its own ranges, since a dead one would otherwise stall every takeover |
| A reverted server heals "in any combination"; some cases need a restore | Open. The promise and the fault model link to those cases |
| An old disk never gives old data; some rollbacks pass | The restore's case, and the one just after a zeroing, are fixed. The promise links to the one without a witness |
| Only lost ownership or data fails a handle; so do a host's removal and the guard against block jobs | A removal is lost ownership, and the promise says so. The guard's false refusals are open, and linked |
| An allocated range stays writable; a first overwrite after a snapshot needs space on its unit | Open, and now a known issue. It needs overwrites that can spill to another unit |
| I/O continues without a server; a restarted or promoted unit refuses logins | Open. The promise links to that wait |
| A restore loses data only with a flag; one without an archive dropped later extents | Fixed: it needs `--discard-later-changes`. The procedure names what remains: undone discards, and images that it omits with an old disk |
| The promises hold on a third-party target; the security page and the fault model except it | The promise links to the waits, the short rollback, the remapping and the malicious host |
| Every engine takes overwrites on a full file system; the ring can refuse them | Open while another program takes every free block. Both passages say so |
| An image with layers cannot move; it can | It can. The outdated text is gone |
| A restore with layers needs the whole archive; it works from backups and old disks | It works. The outdated text is gone |
| The deployment guide migrated without `-uuid` | The guide passes one |
| A store's engine cannot change; `unit convert` changes it | The guide names that command |
| From a backup, images keep their newest writes; relocated ones do not | The limit says that later extents are lost, and links to the cases |
| An NBD guest sees a resize at its next open, or after an agent's restart | Fixed: at a reconnection, which the agent causes if the guest has `reconnect-delay` |
| No promise depends on a clock, and a kill costs no right answer; the guard against block jobs has timeouts, and a resent write can replace another | No safety rule has a clock, and that guard does. Both cases are open, and the promises link to them |
| A rolling upgrade costs no error; some guests and mounts need steps | The promise has a † and links to the upgrade steps |
| An attached image only grows, and a tool reads one state; `--force` shrinks, and Go programs must opt in | The first promise names `--force`, which revokes the users before it shrinks. The default of Go programs is now a known issue |
| Only the restore of a backup stops guests | Every restore does, as do an upgrade from before 0.3.0 and a shutdown. The manual lists them |
| The ring loses nothing to two damaged tables; it can with a damaged directory or data | The changelog has that condition. The storage page has the cases |
| A unit has 131,071 or 131,070 layers; the guide installed an earlier package | 131,070, since the highest handle stands for none. The guide installs 0.5.0 |
