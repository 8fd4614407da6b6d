# Two fences within 100 ms stall a host for 15 s (open)

Found by a model tester of the fixes. It is a regression, and needs busy shared images or ordinary files on that host.

**Cause.** By reading: a pending write waits in the server for its sender's next key, and the client requests none until its replay has ended. The server gives up after 15 s.

**Why that wait stays.** Without it, [a partly landed write is repeated](bug-partly-landed-write-repeats.md) over another host's saved one.

**Left to try.** Wait only for a write that was pending before the request arrived. No fix was attempted.

**Test.** The script, which depends on a race.
