# A base image was unprotected while its reader's agent was down

A model tester of the fixes found it. After 12 s of an agent's silence, the image could be deleted without `--force`.

**Cause.** The command revoked every open whose lease had ended, also those that [protect the image](shared-base-image-is-not-protected.md).

**Fix.** It leaves the read-only opens of fencefs hosts. They last until `idle_fence_timeout`, after which the server knows nothing of the reader.

**Test.** The script `agent_outage_unprotects_base_image` in `test/reproductions`.

**Cost.** The images that a dead host read need `--force` for two minutes. Nothing else was tried.
