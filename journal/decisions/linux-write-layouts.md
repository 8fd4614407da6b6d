# Write layouts for Linux only on direct opens

## The problem

Two defects of the kernel's block layout driver gave wrong data under any server. A buffered write [sends its whole page](../bugs/kernel/cleared-direct-flag-erases-rest-of-page.md)
even if only part of it is valid. On 0.3.0, an ordinary open and a 16-byte write from a buffer that ends early replaced the other 4,080 bytes with unrelated guest memory.
And an `O_DIRECT` write on a lost open [returns 0 bytes](../bugs/kernel/lost-open-write-returns-zero.md), which also happened to a host that never got a layout.

## Options

| Option | Verdict |
|---|---|
| Mediate a buffered open only beside a lock, as in 0.3.0 | It closes one of four ways to such a page |
| Grant Linux no write layout at all | Safe, but QEMU with `cache=none` on a mount would lose direct writes, which that defect cannot reach |
| Refuse each `LAYOUTGET` of a host without an initiator name, as in 0.3.0 | The driver is still loaded, and returns 0 bytes without sending a request |
| Offer such a host no layout type, and give the others write layouts only on direct opens | Chosen. `--initiator-name` is the opt-in |

An `OPEN` without `WANT_NO_DELEG` is buffered. It recalls its own client's write layout of the file, and completes only after the return.
Read layouts stay, since a read changes nothing.

## Recovered opens

Linux recovers any open with the flags of a direct one, so a buffered descriptor could regain write layouts. `CLAIM_FH` does not identify a recovery:
an ordinary open of a cached name uses it too. The server therefore records the loss. When it deletes an open for writing, it marks that incarnation
as it does after a fence, and the mount gets no layout until it is unmounted. Most such hosts had a layout, and were marked already.
A host without an initiator name is not marked, because each mark lasts until an orderly unmount or a reboot, and dead containers would fill its quota.

## Results

| Script, with Linux 6.12 | 0.3.0's rules | Now |
|---|---|---|
| `short_write_erases_rest_of_page --buffered` | The page is corrupt | Intact |
| `lost_open_write_returns_zero --no-initiator` | 0 bytes | `EIO` |
| Both, with an initiator name and an open with `O_DIRECT` | Reproduce | Reproduce; in the fault model |

The second script first passed under the old rules too. Its earlier write had been refused a layout, after which Linux requests none for two minutes.

## Cost

Buffered writes of a mount go through the server, after one refused `LAYOUTGET` per batch on a host with an initiator name. Their throughput was not measured.
Linux shares one open among a user's descriptors, so a `touch` by QEMU's user sends that image's writes through the server until QEMU closes it.
