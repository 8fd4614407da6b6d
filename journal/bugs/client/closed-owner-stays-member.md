# A closed Owner kept its image from being removed

A model tester of the core found it. After a close during a fence, or a cancelled open, `Client.Remove` kept failing with a bare NFS4ERR_FILE_OPEN.

**Cause.** The release after a close can fail or be left out. Opens and the operator's commands therefore ask the members, but REMOVE and RENAME did not.

**Fix.** After a refusal they release the members that have ended, and try once more. The client reports a refusal as `ErrInUse`.

**Test.** `TestRemoveReleasesAnEndedMember`.

**Cost.** A refusal takes a second log entry. Repeating the release instead would make a close wait for a dead unit.
