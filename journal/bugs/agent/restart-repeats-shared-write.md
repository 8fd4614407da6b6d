# A guest repeats a write to a shared image after its agent's crash (open)

A model tester found it over NBD. A vhost-user guest's requests are resubmitted too, but that was not run.

**Symptom.** A write lands, and its agent dies before the reply. Another host reads it and writes the block. QEMU reconnects and sends the write again, which replaces the later one.

**Cause.** The log of an ordinary file [ends with its process](../../decisions/write-through-files.md), so the next agent takes the retransmission for a new write. An agent that was only fenced fails it.

| Option | Verdict |
|---|---|
| Keep that log in the runtime directory, and regrant a write that matches a record | It misses a write that was saved and released but not yet answered, and those through the server |
| Fail every write that may be a retransmission | Each crash would give the guests of shared disks I/O errors |
| The agent records each request until its reply is sent, and passes a match to the client as a repetition, which needs the claim of the earlier process | Not built. Claims must then outlast a restart without retained writes, and a layout that was returned before the crash leaves none |

**Script.** `agent_restart_repeats_shared_write`.
