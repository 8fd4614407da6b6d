# CHAP secrets with punctuation were refused

A model tester of the operator's tools found it. No URL could have a secret with `@`. `server restore --unit-url` refused one with `=` and a comma, and printed it.

**Cause.** The secret ended at the first `@`, and the flag was parsed as CSV.

**Fix.** The secret ends at the last `@`. The flag is split only before `NAME=iscsi://`, and its error does not repeat the value.

**Tests.** `TestSecretMayContainPunctuation`, `TestUnitURLFlagKeepsThePunctuationOfASecret`.
