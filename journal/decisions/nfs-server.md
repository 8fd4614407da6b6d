# The NFS front end

## Decoding

go-xdr generates decoders for all of RFC 7863, and never allocates from a claimed length. We assumed that capping the record at 1 MiB would
therefore bound memory. It does, but loosely: each non-empty opaque field gets its own growing buffer. Throwaway Go benchmarks, on a shared
32-core AMD EPYC machine:

| Input | Decoder | Time | Allocated |
|---|---|---|---|
| 1 MiB COMPOUND of one-byte PUTFHs | generated, whole COMPOUND | 368 ms | 151 MB |
| 1 MiB WRITE | generated | 4.2 ms | 4.2 MB |
| 1 MiB WRITE | in place | 77 ns | 0 |

So the server decodes one operation at a time, as it runs, and SEQUENCE refuses more than 128 of them before any is decoded. A generated
decoder sees at most 16 KiB. WRITE and LAYOUTCOMMIT, which can be larger, are decoded in place. Results are appended to the reply by hand,
which needs no error constructor per operation; the tests and the fuzzer decode every reply with the generated code as a cross-check.

## A request whose outcome is unknown

When a leader is deposed during a proposal, the natural answer is NFS4ERR_DELAY. It is wrong: any reply frees the slot, the client repeats
the request under a new sequence number, and a CREATE that did commit fails with EEXIST. The server closes the connection instead. The
client retransmits with the same sequence number, and the replicated state has the command's result.

We did not replicate the reply cache, which would cost a log entry for every read. One consequence surfaced in design: the permission check
before a repeated command can fail on the command's own effect, such as an OPEN for writing that created a read-only file. A stored result
therefore skips the check.

## Followers

A kernel cannot look for the leader. Forwarding each call would need a second path for callbacks, so a follower copies the byte stream
and closes it when the leader changes. Referrals (NFS4ERR_MOVED) were not tried.

## What outside programs found

| Program | Finding |
|---|---|
| pynfs, first run | 171 of 184. Two faults of ours: a back channel too small for any message was accepted, and an NFSv4.2 EXCHANGE_ID flag was accepted in 4.1 |
| tshark | No malformed packet, but no SCSI Response either. Units carried their flush counter in reserved bytes 8-15, and tshark does not take such a PDU for iSCSI. The test noticed only because it also lists what must appear. The counter moved to two other unused fields |
| `FuzzCompound`, 60 s, 302,540 inputs | Nothing |

## Three faults found by reading the code against RFC 8881 §2.10

**A delayed WRITE could land after it had completed.** An overwrite logs nothing, so a new term accepts any sequence number
on a slot. A request held up on an abandoned connection could therefore run in a later term of the same server, after the
client had repeated it elsewhere and saved newer data. Logging every write would cost a Raft round each. Instead a
connection now ends with its term. A stock client's connection can reach any term through a follower, but its writes are
logged anyway, and now their results are too.

A write that has *not* completed still runs again at the next leader. No log entry can be atomic with a unit's write, and
the write is concurrent with other hosts' writes until it completes, so no promise is affected.

**A re-election lost the back channel.** A client binds it once per connection, and the connection survived. Closing it fixes that too.

**Session slots deadlocked two live hosts.** Each filled its 128 slots with LAYOUTGETs that waited for the other's
LAYOUTRETURNs, which then had no slot. With 520 images moving each way and 512 slots, both were fenced after a lease
(12.8 s in all); with an eighth of the slots reserved, the same test took 2.6 s and fenced nobody.
