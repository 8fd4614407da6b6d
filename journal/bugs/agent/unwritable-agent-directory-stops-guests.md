# An unwritable data directory stopped guests

Found by a model tester of open leads.

## Symptom

With a read-only or full data directory, the agent refused new guests while it reported ready. With a read-only one it could not restart.

## Cause

The start removed a marker that did not exist, which a read-only file system refuses. The readiness check ignored the directory.

## Fix

The start removes only an existing marker. `/readyz` writes a temporary file, and reports a failure.

## Test

`TestAgentWithAReadOnlyDataDirectoryResumesItsGuestsAndIsNotReady` in `test/agent`.

## Cost and rejected options

An agent still refuses to start if the directory became read-only after an orderly exit: the marker would then claim that later writes are saved.
