# An interrupted `unit add --url` needs `--overwrite` (open)

Found by a model tester.

**How it showed.** The leader crashed during the command. Its repetition said that the logical unit may be in use.

**Cause.** The trial of fencing leaves that leader's key, and that of zeroing may leave data.

**Why it stays.** A leader's key names only its term, so it looks like that of another cluster which uses the logical unit, and under its reservation nothing can be read.
Telling them apart needs a record of the attempt in the log. Until then the refusal is the safe answer, and its message now names this cause too.
