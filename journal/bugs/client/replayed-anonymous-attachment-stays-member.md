# A replayed attachment without an Owner stayed a member

A model tester found it.

**Symptom.** After the next process had replayed a killed program's writes, the image stayed in use.

**Cause.** The retention log did not tell that its owner was anonymous.

**Fix.** The open-owner itself tells.

**Cost.** None.

**Test.** The script `replayed_anonymous_attachment_stays_member`.
