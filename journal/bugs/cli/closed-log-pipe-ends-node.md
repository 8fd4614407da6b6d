# The end of a log's reader ended the node

A model tester of the core saw all seven nodes exit after the process that read their standard error had.

**Cause.** Go raises SIGPIPE for a write to a closed standard error. systemd ignores that signal for its services; other supervisors do not.

**Fix.** A node ignores it, and drops the records.

**Test.** `TestNodeOutlastsTheReaderOfItsLog`.

**Cost.** None.
