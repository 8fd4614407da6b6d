# Requests for a dead unit stalled the files of other units

A model tester of the core found it. With 512 first writes waiting for a dead unit, their host's requests on a healthy unit took 14-29 s, and a migration fenced that host.

**Cause.** Each waited in the server for 15 s, and held one of the session's slots. A READ also held one of 64 large replies.

**Fix.** A request that needs a unit which is out of service gets its delay status at once. The client then waits outside the slot, for 20 ms per delayed request of that file.

**Test.** `TestRequestsDoNotWaitInTheirSlotsForAUnitOutOfService`, and the script `dead_unit_stalls_files_of_other_units`.

**Cost.** The leader gets about 50 requests a second for each blocked file, and more from clients of earlier releases. A request continues up to 1.2 s after
its unit returns, or 15 s for those of a Linux host beyond the first 16. Until the unit is out of service, which takes a lease, requests still wait in their slots.
