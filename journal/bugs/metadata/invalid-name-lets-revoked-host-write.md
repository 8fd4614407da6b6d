# An invalid name let a revoked host write

Found by a model tester of the recent fixes. After one refused Latin-1 name, a Linux host whose client was deleted wrote an old dirty page
over a later guest's flushed data.

**Cause.** Linux stops sending CLAIM_FH on a mount once an OPEN has failed with NFS4ERR_INVAL. Its recovery of a lost open then looked like
a new open.

**Fix.** OPEN answers a name that is not UTF-8 with NFS4ERR_BADNAME. Its other NFS4ERR_INVAL cases need arguments that Linux is not known to
send.

**Test.** The OPEN of a Latin-1 name in `internal/server/nfsd/session_test.go`.

**Cost.** A departure from RFC 8881 §14.5. A mount that got NFS4ERR_INVAL from an earlier release stayed exposed, until [a later fix](../kernel/upgraded-mount-writes-lost-image.md).
