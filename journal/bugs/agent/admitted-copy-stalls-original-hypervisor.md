# A copy of a hypervisor stalls the original's guests (open)

Known from the code or the design, and reproduced by a model.

**Symptom.** A copy boots while the original is paused, and is admitted. The original's guests then wait until the copy stops. With equal network device addresses they get `EPERM` instead.

**Cause.** Both machines have one certificate and one client owner, so only one can run. With equal addresses the copy looks like a reboot, and releases the images.

**Why it is open.** Evicting a copy [would stop its guests instead](remaining-agent-limits.md). No fix was attempted when the script was written.

**Test.** The script `admitted_copy_stalls_original_hypervisor`, also with `--same-address`, as an expected failure.
