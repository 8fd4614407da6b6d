# Bounding the agent

Forty guests that kept reading during an outage ended an agent with a 2 GiB limit: each connection could hold 64 MiB, and nothing bounded the sum.

| Option, reasoned through | Problem |
|---|---|
| One semaphore for all requests | A lock on every 4 KiB write, and four guests on a stalled unit stop every other guest |
| An equal share per connection | With 4,096 connections the share is smaller than one request |
| A free allowance, a shared pool, and a reserve for one request per connection | Chosen |

The allowance covers one receive buffer of small writes, so the main workload touches no shared state. Stalled connections can empty the
shared pool, but hold only one request each of the reserve. It takes twelve stalled requests of 32 MiB, or 384 of 1 MiB, to stop the large
requests of others, and an image's socket admits only eight connections. Small requests never stop.

A refused open leaked a pidfd and a record, because only "does not exist" counted as a refusal, and a failed `accept` ended the agent. Now the
name is looked up before anything is stored, any failed first open is undone, the pidfd is opened only after a success, and `accept` is retried.
