# `init` replaced a `cluster.secret` that only a bundle had

Found by a model tester, from the code.

**Symptom.** In a directory with only the machines' bundles, `init` created a new secret and rewrote them, and with them the last copy of the key of every archive.

**Cause.** The [earlier fix](init-replaces-kept-cluster-secret.md) looked only in the servers' directories.

**Fix.** `init` refuses, and names the bundle and its entry.

**Cost.** None.

**Test.** `TestGenerateKeepsASecretThatOnlyABundleHas`.
