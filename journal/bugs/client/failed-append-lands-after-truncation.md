# A failed append extended a file after another host's truncation

A model tester found it.

**Symptom.** An append failed with `ErrNoSpace`. Another host set the old size, and the writer's `Close` then extended the file with the failed data.

**Cause.** The retained part of a failed write waited for a flush that nothing requested, and a truncation that did not reduce the committed size recalled nothing.

**Fix.** A failed write to an ordinary file completes after its retained part is saved. Since a cancelled one returns at once, setting the size also recalls the write layouts beyond the committed size.

**Cost.** One flush for such a failure, and one recall for such a truncation.

**Test.** The script `failed_append_lands_after_truncation`, and `TestSettingTheSizeRecallsALayoutBeyondIt`.
