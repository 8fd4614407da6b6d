# `init` keeps a revoked certificate

Found by a model tester.

**How it showed.** A node was deleted from the description, the authority was rotated, and that name was added again. `init` and `unit add-replica` succeeded, and the replica stayed down.

**Cause.** A rotation reissues only the nodes of the description, and `init` keeps every credentials file that exists.

**Fix.** `init` refuses a file that no trusted authority has signed, names it, and changes nothing. It does not reissue it, because a wrong `authority.pem` would then replace the credentials of every node.

**Cost.** One signature check per node.

**Test.** `TestRevokedCredentialsAreNotKept`.
