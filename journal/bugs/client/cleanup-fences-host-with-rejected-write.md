# Cleanup fences host with rejected write

Found by a model tester, with random commands on full units.

**Trigger.** A guest has a rejected write and keeps reading, while its image is recalled twice, as by the deletion of snapshots or a relocation.

**Symptom.** The second recall is never answered. The guest's reads wait 10 s, and its live host is fenced.

**Cause.** The first recall takes the write layout, and a read gets a read layout. At the second, the client first tries to save the rejected records. That WRITE lies outside its
own write layout, so the server fails it with a recall conflict. The error is transient, and the client repeats the WRITE instead of returning the layout.

**Fix.** If the server delays rejected records while a recall waits, the client returns the layout, as it does after another rejection. The records stay retained.

**Cost.** None.

**Test.** The script `cleanup_fences_host_with_rejected_write`.
