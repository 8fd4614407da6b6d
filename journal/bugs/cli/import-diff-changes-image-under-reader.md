# import-diff changed an image under its reader

A model tester found it.

**Symptom.** The base of a running overlay returned other data, with no error.

**Cause.** The command checked only for members.

**Fix.** It asks the leader, whose one check covers every user.

**Cost.** One more call.

**Test.** The script `import_diff_changes_image_under_reader`.
