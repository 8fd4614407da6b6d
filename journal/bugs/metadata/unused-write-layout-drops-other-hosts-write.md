# A write layout that is never used drops another host's unsynced write (open)

Known from the code or the design, and reproduced by a model.

**Symptom.** A Go client has a rejected write to an ordinary file. Another host gets a write layout there, and returns it without a write. The first host's sync gives `ErrDataLost`. The script does not cover an interrupted write or a rejected zeroing.

**Cause.** The grant removes its range from the first host's claim, because the servers do not see which blocks a layout's holder writes.

**Why it is open.** A replay could otherwise overwrite a saved write; see [the earlier fix](failed-write-drops-other-hosts-write.md). No fix was attempted when the script was written.

**Test.** The script `unused_write_layout_drops_other_hosts_write`, as an expected failure.
