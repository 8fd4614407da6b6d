# An ended guest's writes were dropped beside a tool that took nothing

A model tester of open leads found it. The documents described it as the rule.

**Cause.** The server refused the replay of a fenced holder whose process had ended while a candidate was open, since that might have read the old
data.

**Fix.** That special case is removed. The replay revokes the candidate, as it does for a live holder, so nobody continues from an outdated view.

**Test.** `TestSilentMembers/EndedGuestReplaysBesideTool`. It replaces a case that expected the loss.

**Cost.** The tool gets errors, and has to open the image again. That proved a regression, so the replay now
[waits for the tool](ended-guests-replay-revokes-live-successor.md).
