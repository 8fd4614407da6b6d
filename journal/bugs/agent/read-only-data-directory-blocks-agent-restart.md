# An agent does not start with a read-only data directory (open)

Known from the code or the design, and reproduced by a model.

**Symptom.** The agent exits with `remove .../attachments/synced: read-only file system`, so its guests cannot reconnect.

**Cause.** At its start the agent removes the file that marks its predecessor's writes as synced, and treats a failure as fatal.

**Why it is open.** If that file stayed, it would vouch for writes that the new agent has not synced. No fix was attempted when the script was written.

**Test.** The script `read_only_data_directory_blocks_agent_restart`, as an expected failure.
