# An image limit refuses the migration of a vhost-user guest

A model tester found it.

**Symptom.** A guest has over 40 s of limited writes in its ring, and a read has overtaken them. The QEMU of its destination exits.

**Cause.** `ringOrder.PrepareHandoff` waits for the overtaken requests, and only the stop of a ring suspends the throttle.

**Fix.** The limits are suspended while the source orders its rings. The released requests still count. It was in no release.

**Test.** `test/reproductions/testdata/limit_refuses_vhost_migration.py`
