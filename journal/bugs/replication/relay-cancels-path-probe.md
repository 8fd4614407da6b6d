# A relay cancelled the probe of a path that drops large packets

A model tester of the fixes found it. If only the path between a host and the leader dropped large packets, the host never connected.

**Cause.** The relayed attempt succeeded first and cancelled the direct one. The probe took its own cancellation for a working path, and the dialer
preferred that connection to the relay.

**Fix.** A dial whose probe was cancelled fails.

**Test.** The script `relay_cancels_path_probe` in `test/reproductions`.

**Cost.** None. Nothing else was tried.
