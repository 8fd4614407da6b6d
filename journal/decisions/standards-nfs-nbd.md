# Reading the NFS and NBD code against the specifications

Earlier reviews were from memory, and pynfs, tshark, two kernels and QEMU all passed. Those test what common clients send.
This review read each requirement that applies, and then the code that should meet it.

## Sources opened

| Text | Copy | Read |
|---|---|---|
| RFC 8154 | `adventureloop/rfc-series` on GitHub | §2 to §4 |
| RFC 5661 | the same | In full: §2.10.3, §2.10.5, §2.10.6, §8.3, §12.5, §12.7, §15.2, §18.40, §18.42-44, §18.46, §20.3, §20.9. The sentences with requirements: §2.4, §2.9, §3-5, §6.2.4, §8.2, §8.4.3, §8.5, §9, §15.1, §16.2 and the other implemented operations |
| RFC 7862 | the same | §14.1, §15.1, §15.4, §15.11, and the requirements of §13 |
| RFC 5531, RFC 4506 | the same | §9 and §11; the rules for lengths, padding and enumerations |
| NBD `doc/proto.md` | `NetworkBlockDevice/nbd` d420410 | All |
| Linux `fs/nfs` | Debian's 6.1 and 6.12 sources | How the client handles each status that changed |

**No copy of RFC 8881 or RFC 9289 was obtainable**, nor the errata. RFC 5661, which RFC 8881 obsoletes, stood in for the first.
Every section that the code cites from RFC 8881 has the cited subject under the same number in RFC 5661, and the citations of the other
RFCs are right too. Whatever RFC 8881 changed is unchecked, as are RPC with TLS and its citations.

## Faults that gave a wrong result

Each has a regression test that fails on version 0.1.0, except the last, whose test covers only the new parser.

| Fault | Rule | Fix |
|---|---|---|
| Block status beyond the end of an ordinary file that another host had truncated **crashed the agent**: it took the first of no regions | NBD: at least one descriptor | `EINVAL`, also for a read there |
| A request whose reply exceeded 8 KiB **ran again** when retransmitted. WRITE followed by a large READ undid another client's later write | §2.10.6.1.3 | The cache holds `RETRY_UNCACHED_REP` |
| A write-only open could **read, and get layouts, under another client's deny mode** | §9.1.2; RFC 8154 §2.4.6 | Checked before the grant and again after it, since a request can wait in between |
| A retry under another uid, or of another request, got the cached reply | §2.10.6.1.3.1 | `SEQ_FALSE_RETRY` |
| Batched WRITEs that overflowed the reply limit all ran, and the reply's count did not match its results | §2.10.6.4 | A batch ends where its results would not fit |
| A lease could expire during a request, which may wait 15 s against a 10 s lease. A failed SEQUENCE renewed it | §8.3, §18.46.3 | Renewed during and after a stock client's request |
| LAYOUTRETURN with an ended layout's or an open's stateid answered that no layout remained, although one did | §12.5.3 | `BAD_STATEID` |
| The Go client accepted a logical unit if the designator occurred anywhere in its identification page, such as in the target's name | RFC 8154 §2.3.1 | It compares descriptors of the logical unit |

## Smaller mismatches, also fixed

- **Sessions.** A SEQUENCE that failed on the reply size advanced its slot. A truncated COMPOUND lost the results of the operations that had
  run. CREATE_SESSION lowered the back channel's slot and operation counts. `CB_PATH_DOWN` was never set. BIND_CONN_TO_SESSION claimed to
  remove a connection from the back channel. A GSS handle gave the wrong status. Another principal could not take a client owner whose lease had ended.
- **Stateids.** The current stateid kept its sequence number, so it could be old. It survived the return of the last layout. Layout operations
  accepted sequence number 0. LOCK accepted an open stateid for a lock stateid, and the reverse.
- **Layouts.** `gdia_maxcount` left out the notification bitmap. A read layout sufficed for LAYOUTCOMMIT. Bulk returns ignored the filehandle,
  and gave the wrong status for a reclaim.
- **Files.** EXCLUSIVE4, undefined mode bits and symbolic links that are not UTF-8 were accepted. A WRITE just above `maxwrite` was malformed.
  Two delegation flags got no reason. Six cases gave another status than the text's.
- **Go client.** No GETFH followed OPEN or CREATE, and callbacks were not checked for a leading CB_SEQUENCE.
- **NBD server.** A failed SET_META_CONTEXT kept the old selection. An option above 16 KiB closed the connection. Error strings could be too
  long or not UTF-8. FAST_ZERO succeeded where it is a read-modify-write. INFO and GO disagreed after a resize.
- **NBD client of the benchmark.** It closed without ABORT, and ignored the transmission flags.

RPC and XDR had none, nor did FLUSH, FUA, TRIM or NO_HOLE. [docs/compatibility.md](../../docs/compatibility.md#departures-from-the-specifications) lists what departs on purpose.

## Wrong guesses

- SEEK gave `NXIO` for "no more data" because, by our comment, Linux ignores `sr_eof`. Both kernels use it, so SEEK now follows RFC 7862.
- `LAYOUTTRYLATER` for `loga_minlength` 0 looked like a one-line fix. Linux sends 0 for every read beyond the size, so each would have stalled.
- Holding every client's lease during a request would let a dead host's queued request delay its own fence. Own clients have a heartbeat,
  so only stock clients get it, and a recall still fences them one lease after it was sent.
- The deny-mode and stateid checks belong in the state machine, but a logged command must give the same result on every version. They run in
  the NFS front end instead.

## An uncommitted append

A host that died between an append and its LAYOUTCOMMIT left its bytes beyond the size, inside a committed extent, and growing the file
showed them instead of zeros. We first left this, because §12.7.1 calls such data undefined. But to a reader it is a write of a fenced host
that lands after the reissue.

| Option | Verdict |
|---|---|
| Free the blocks when the fence is confirmed | Not built. It changes what a logged command does, and the last block needs a write anyway |
| Zero them before the fence is confirmed | Not built. A fence would wait behind a stalled data queue |
| Zero every gap whenever a file grows | Not built. Linux sends appends out of order, and each would take the whole file's hold |
| Zero only what a fenced host's claim covers, before the file grows or the claim ends | Chosen. The claim is already replicated, and a file without one does no extra I/O |

`TestGrowthHidesUncommittedAppendOfFencedHost` failed for all six ways to grow a file.

## Examined and left

- The layout RFC's reservation type 8h contradicts the name beside it, and §18.36.3's callback version 4 contradicts the version 1 of
  RFC 7863's XDR. The code follows the name and the XDR.
- VERIFY of a mode with undefined bits gives `NOT_SAME`, not `INVAL`: it compares encodings without decoding them.
