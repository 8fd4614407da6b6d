# A restore readmits a host whose removal no unit has recorded (in the fault model)

Known from the code or the design, and reproduced by a model.

**Symptom.** A host is removed while the only unit is down, and the servers are then lost. After the restore its certificate works again. `host remove` had failed with a warning of that.

**Cause.** [The removal is recorded on the units](restore-undoes-host-removal.md), so here only the lost servers knew of it.

**Why it is open.** No surviving disk has the removal. Refusing it while the units are down would keep a compromised host admitted. No fix was attempted when the script was written.

**Test.** The script `restore_undoes_unrecorded_host_removal`, as an expected failure.
