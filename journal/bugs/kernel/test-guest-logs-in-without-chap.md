# A test's guest logs in without CHAP

A run of CI at a load of 190 showed it once, in `TestLargePages`.

**Symptom.** The emulated guest's `iscsiadm` skipped the security stage, so the unit refused it.

**Cause.** Inferred, and not reproduced: `iscsiadm --op new` asks `iscsid` for the path of its configuration, waits about a second, and then writes a node record with defaults.

**Fix.** The test and the scripts' guests write the credentials to the node's record.
