# A null in a workload was ignored

**Symptom.** `"duration_s": null` ran for the default of 60 s, and `"operations": [null]` ran 4 KiB writes.

**Cause.** `encoding/json` leaves a field unchanged for a null. It also keeps only the last value of a repeated field.

**Fix.** A second pass over the tokens of a file or an override refuses both at any depth, and names the path. A result now has `"events": []`
in place of a null, so its workload still loads. Of 48 reformatted variants of a preset, none is misread.

**Tests.** `TestNullAndRepeatedFieldsAreRefused`, `TestEncodedWorkloadLoads`.
