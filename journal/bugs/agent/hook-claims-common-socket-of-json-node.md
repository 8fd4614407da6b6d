# The hook claimed a shared socket of `agent attach`

Found by a model tester of the fixes. No release had it.

**Symptom.** Two domains named one read-only socket in a JSON `-blockdev`, or below `/var/run`. The second no longer started, and the end of the first removed the socket.

**Cause.** [An earlier fix](hook-misreads-block-nodes.md) taught the hook those spellings, and it claims each socket that it recognizes.

**Fix.** In those spellings it claims only the paths in the domain's own directory.

**Test.** `TestJSONAndVarRunPathsClaimOnlyTheDomainsOwnSockets` in `internal/agent/libvirt`.

**Cost.** A common socket is still claimed if the XML or a dotted option names it below `/run`, because such domains rely on the hook to create it.
