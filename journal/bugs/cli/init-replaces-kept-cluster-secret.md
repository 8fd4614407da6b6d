# `init` replaced a kept `cluster.secret`

Found by a model tester.

**Symptom.** After the loss of the servers and the workstation, `init` in a directory with only the kept secret overwrote it, and with it the key of every archive.

**Cause.** `createSecrets` took the absence of `admin.toml` and the authority for the absence of the secret.

**Fix.** `init` creates a secret only if the directory has none. If only a server's copy remains, it refuses and names that copy.

**Cost.** None.

**Test.** `TestGenerateNeverReplacesASecretWithANewOne`, and the script `init_replaces_kept_cluster_secret`.
