# Suspicions about the servers that led to no change

A model collected them from the project's records. They were checked by reading only.

| Suspicion | Verdict |
|---|---|
| A secondary counts as caught up at a flush that reports damaged blocks | 6208615 had corrected that |
| `host add` accepts an initiator name above 223 bytes, or an empty network | `StockHost.Validate` refuses both by now |
| A pause of 127 s and some fences before release 0.2.0 | Unexplained, and not rerun |
| Many hosts together can exhaust a server's memory | Still so: the [limits](../../decisions/bounded-work.md) are per host |
| A server stops when its disk is full | Still so. It cannot acknowledge an entry, so this is the failure of one server, which `status` reports |
