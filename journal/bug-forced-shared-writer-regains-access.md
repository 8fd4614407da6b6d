# A shared image's writer regains its access after --force (open)

A model tester of the fixes found it. After a forced shrink, a new open on the same host, or a restart of its agent, lets the ended guest write again.

**Cause.** [The fix](bug-forced-overwrite-keeps-shared-writer.md) makes the opens read-only, but a host shares one open among its handles of an
ordinary file, and the server records nothing about a handle.

**Tried.** Deleting the opens made the client renew its key for ever. Making them read-only ends the guest only until the host's next OPEN.

**Left to try.** A generation number in the file, which each handle and the agent's record remember, and which an OPEN for an existing handle must
match.

**Test.** The script `forced_shared_writer_regains_access`, as an expected failure.
