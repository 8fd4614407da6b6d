# An export by release 0.4.0 hangs at cluster version 8 (open)

Found by a model tester.

**Symptom.** After the upgrade of all nodes, `image export`, `import`, `diff` and `export-diff` of 0.4.0 printed nothing and did not end. The upgrade steps do not name the workstation.

**Cause.** The servers refuse the command's data client, and `client.Dial` repeats that attempt without a limit.

**Remedy.** The repetition is in the earlier program, so the changelog now has the step.

**Test.** The script `earlier_release_export_hangs_after_upgrade`.
