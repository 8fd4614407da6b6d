# `image move` admitted a source whose destination had run the guest

Known from the code or the design, and reproduced by a model.

**Symptom.** A destination saved a block and ended. After `image move`, the source overwrote that block from its outdated memory.

**Cause.** The command exists for [a destination that wrote before its migration failed](failed-migration-leaves-source-read-only.md). Over NBD, those writes look like those of a running guest.

**Fix.** The servers [record whether the destination has written](../../decisions/readers-until-a-write.md). If so, the move is refused and names `--force`. Only the operator knows whether the guest ran, so a wrong `--force` is in the fault model.

**Test.** `TestImageIsGivenBackOnlyToASourceThatYielded` in `internal/metadata`, and the script `moved_image_admits_outdated_source`.
