# A unit that restarts in a server outage serves nothing (open)

Known from the design, and reproduced by a model.

**Symptom.** Overwrites of committed extents wait until a server answers.

**Cause.** A restarted unit serves only after the leader has compared its counter and its fences with the metadata.

**Fix.** Not attempted. A unit that served earlier could be on an old disk, and would return outdated data or admit a fenced host.

**Test.** The script `unit_restart_stalls_io_without_servers`, as an expected failure.
