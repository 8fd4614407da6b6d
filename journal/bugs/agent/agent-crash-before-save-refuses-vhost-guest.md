# A vhost-user guest that is saved without its agent cannot be restored (open)

Known from the code or the design, and reproduced by a model.

**Symptom.** The agent is killed, and its guest is saved before the next one starts. The restore of that current save is refused with `ERR_NO_HANDOFF`.

**Cause.** No agent saw the rings stop, so nothing shows that the save has every completed and unfinished request.

**Why it is open.** Admitting it could lose requests; see [the handoff rule](../../../docs/ownership.md#handoff). No fix was attempted when the script was written.

**Test.** The script `agent_crash_before_save_refuses_vhost_guest`, as an expected failure.
