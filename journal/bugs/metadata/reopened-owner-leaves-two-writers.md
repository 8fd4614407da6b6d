# Two processes under one Owner both wrote an image

A model tester found it.

**Symptom.** With no fault, a second Go process opened the `Owner` of an image. The first kept writing, and the second overwrote its synced data from an outdated view.

**Cause.** A resumed attachment moved to the new client without a recall of the old client's layout, and reads through the server checked only the role.

**Fix.** That layout conflicts with the resumption, so its writes are saved first. The displaced process's stateid is refused too.

**Cost.** Such an open waits for one recall.

**Test.** The script `reopened_owner_leaves_two_writers`, and `TestUsers/ReopenedOwnerDisplacesItsProcess`.
