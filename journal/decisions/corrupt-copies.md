# A corrupt block on the new primary

**Problem.** One flipped bit on the secondary and one orderly restart of the primary destroyed the block on both. The promoted
replica could not read it, could not tell whether the returning replica's copy was current, and so invalidated that copy.

| Option | Why not, or why |
|---|---|
| Trust the returning replica where the block has not changed since the promotion | A deposed primary may hold a fenced host's late write there. Repairing from it would let that write land |
| Prove both replicas equal at an orderly handover, and skip unchanged regions | Covers only an orderly restart, and needs a durable change map. It belongs with a resynchronization in proportion to changes |
| Scrub the secondary before promoting it | Hours for a large unit |
| **Accept the peer's copy if it matches the primary's stored checksum** | Chosen. The checksum names the version, whatever the peer's history. It also repairs reads during a resynchronization |

**A flipped bit in the index** damages the checksum itself. The 16-bit tag of the entry tells which single-bit corrections are possible, and the
peer's block must match one of them. A lost write of an index page looks similar, and there the old entry would vouch for an old copy.
Our first version ignored that: with 512 lost entries, one tag in about eight such events has a single bit set and would pass as a flipped hole. So
no correction is tried if another entry of the page is damaged too. What remains is a lost write that changed exactly one entry, a peer
that is stale by exactly that write, and a chance of about 1 in 1,400.

**The manifest.** `"size"` read as `"sizg"` decoded as 0, which meant a new store. A checksum alone would turn that into a replica that
refuses to start. Engine and size follow from the table file, so a corrupt manifest is rebuilt, and never with size 0.

**Not checksummed:** the counter in a table's header page, which one atomic store updates. In the log engine a higher value stops the
start, and a lower one only repeats a check of recent records.
