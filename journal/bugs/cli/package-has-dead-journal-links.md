# The package's documents had dead links

A model tester found it in the installed README.

**Symptom.** Three links of the README, and others of the manual, led into `journal/`, which did not exist.

**Cause.** `packaging/build-deb` installed only the README, the changelog and `docs/`.

**Fix.** It installs the journal too, which takes under 4 MB. The manual's links to source files still need a checkout.

**Test.** `TestPackagedBinaryRunsACluster`.
