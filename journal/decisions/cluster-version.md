# The cluster version

**Problem.** The codec stored a struct's field count, and a decoder refused a higher one. One appended field therefore stopped
every older server at the first entry, although the manual promised rolling upgrades.

| Option | Result |
|---|---|
| Skip unknown fields, as protocol buffers do | The old server applies half of a command and diverges silently. Rejected |
| Encode each struct at the cluster's version | Every encoder needs the version, also for stored results and snapshot rows |
| **Omit trailing zero fields, and refuse a non-zero new field before it is proposed** | Chosen. Release 0.2.0 already reads short structs, so an unused field is invisible to it |

`reflect.Value.IsZero` was the wrong test: an empty slice reloads as a nil one, so equal states gave different snapshots.
The encoder looks at the bytes that it has just written instead.

**Who must agree.** Servers and unit replicas. Hosts do not hold the version back: a fleet always has a hypervisor that is switched
off, and programs link the client. They negotiate each call instead. [Version 7 changed that](minimum-release.md).

**The cost** is that apply keeps the old rules beside the new ones, because a log of version 1 must replay to the same state.

**A side effect of the new tables.** Every package that could reach `metadata.State` instantiated all its B-trees again, which took 26 s of CPU
and 44 MB of object code each. Behind interfaces, an importer takes 7 s and 9 MB. That made each loop's body escape to the heap: an allocation and
commit rose from 53 to 154 allocations and from 41 to 57 µs. With `keepOnStack` it takes 60 and 42 µs.
