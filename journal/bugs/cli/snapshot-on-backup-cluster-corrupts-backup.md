# A snapshot on the backup cluster corrupted the nightly backup

A model tester found it.

**Symptom.** In 0.4.0, the backup lacked a day's writes after that cluster had run `snapshot create --all` under the same name.

**Cause.** `import-diff` knew its base only by name.

**Fix.** `diffImport.updateImage` compares the stream's content id with the base's, and refuses another.

**Cost.** The nightly script fails until that snapshot is deleted.

**Test.** The script `snapshot_on_backup_cluster_corrupts_backup`.
