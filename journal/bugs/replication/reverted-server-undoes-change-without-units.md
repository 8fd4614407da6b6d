# In a cluster without units, a revert undid a confirmed change

A model found it in the code, and the model that fixed it reproduced it. A follower was down when an image was created. After a revert of the other follower, the image was gone.

**Cause.** A reply [needs every server or one mark](reverted-server-undoes-rename.md), but a cluster without units was exempt.

**Fix.** Its replies need every server. An operator's change otherwise reports after 15 s that it is logged but not confirmed.

**Test.** `TestReplyNeedsEveryServerInAClusterWithoutUnits`, and the script `reverted_server_undoes_change_without_units`.

**Cost.** While such a cluster lacks a server, it confirms no change. It stores no data, and `unit add` or `server remove` ends the wait.
