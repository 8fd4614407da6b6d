# Fencing and rollback detection inside a unit

## Draining without a shared lock

A preempt may return only when no command of the victim can still land. The obvious design is one reader-writer lock per unit,
shared by commands and taken by the preempt. It was rejected without being built: a fence would wait for every session's disk
access instead of the victim's alone, and stall all the other sessions while it waited.

Each session instead has its own mutex, taken once per batch, and an immutable permission behind an atomic pointer. A preempt swaps
the pointer, then takes and releases that mutex. Because this has two steps, READ KEYS could show a key as gone before its commands
had drained, and the leader takes absence as proof. So every reservation command, reads and conflicts included, is answered only after a shared commit.

WRITE SAME broke the assumption that a command is short, since one command can cover 2 TiB. A 32 MiB limit worked, but would have been
advertised for zeroing too. The command now checks its permission every 256 KiB.

## A flush counter that cannot catch up

Comparing "the host saw a higher counter than mine" fails if a rolled-back unit serves other hosts first: at thousands of flushes
a second it passes the slow host's value. A unit therefore skips a random range of at least 2^40 counters whenever it starts to
serve, and keeps its last 64 gaps. A counter inside a gap proves a rollback at any later time.

## A counter that a host cannot forge

A unit cannot tell a counter of a lost future from an invented one, so at first any host could quarantine any unit, and a
setting let the operator dismiss that. Refusing only the host that reports it would have served old data to all others. A
signature inside the 64 bits does not fit, because each gap takes 41 of them. The counter now travels with a 64-bit MAC, one AES
block under a key derived from the cluster secret and the designator. The key is not on the disk, so a rollback cannot lose it.

## Mistakes

- The state file was first replaced through a temporary file. On a full disk that fails, so a fence would have stopped the unit. It now
  alternates between two preallocated files with `RENAME_EXCHANGE`. Checked by filling a 24 MiB tmpfs with `qemu-io` and then running
  `iscsi-test-cu -d -t ALL.ProutPreempt`.
- The landing record kept each region's writer in a map under a mutex. That was 5.5% of the units' CPU profile in `curlew-saturation`
  (32 shared cores, tmpfs). A paged array read without a lock is 1.0% of a mirrored primary's (8 cores).
- A Data-Out with a wrong DataSN closed the connection, which ErrorRecoveryLevel 0 allows, but `iSCSIdatasn` then failed, as it does on tgt
  and LIO. Ending only the task, with PROTOCOL SERVICE CRC ERROR, passes.
- `WriteSame16.Unmap` sends a 32 MiB write whatever limit the target advertises. The limit went from 8 to 32 MiB.
