# Overload

## Problem

With no fault, a burst from 96 hosts made hosts replay. A session's goroutine both reads the socket and waits for the store, and a ping is behind the host's data in that socket.
A goroutine dump 25 s into the burst had 95 sessions that waited for the store's record lock, and 51 logins that waited for those sessions to drain. Each login was given up after 1.2 s.

## Options

| Option | Result |
|---|---|
| Longer timeouts | Rejected: a dead unit is noticed later, and a larger burst exceeds any value |
| A second goroutine that reads ahead to the ping | Rejected: it must buffer all data before the ping, which removes the back pressure, and adds a thread switch to each batch |
| A second connection for pings | Rejected: it proves nothing about the first, and hosts of 0.4.0 would not use it |
| TASK SET FULL, or a small command window | Rejected: a refused write reorders a session's commands, and one command in the store already blocks the reader |
| **Unsolicited NOP-In while the session is in the device** | Chosen. Every initiator counts it as a sign of life, also that of 0.4.0. It costs two atomic stores for each batch |

A login has no NOP-In, so it gets empty responses with the C bit. Those without the T bit would have met the limit of eight round trips in 0.4.0.
Each round asks again whether the unit would redirect a login, or a deposed primary would hold its hosts.

Keepalives alone leave every session in the store, where each gets an equal share. A write of 1 MiB then holds its nexus for hosts × 1 MiB ÷ rate, and a preempt or a login waits for that.
So large batches are admitted 16 at a time. One queue for all sizes would put a small write behind every host's large one.

The client's rule that an authenticated login never costs the key stays, for units of 0.4.0 and third-party targets.
