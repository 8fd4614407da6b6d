# A close after an expiry keeps the image in use

**Found by** a model tester.

**How it showed.** A Go program closed a read-only and a shared image just after its client had expired, and exited. Both needed `--force` from then on.

**Cause.** `File.closeOnServer` sends nothing for an open of an earlier session, so its `LostOpen` stays.

**Fix.** Such a close first opens the file in the current session, which ends the record, and is repeated if that session expires too. It costs one request.

**Script.** `close_after_expiry_keeps_image_in_use`.
