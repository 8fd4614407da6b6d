# An agent's upgrade failed a repeated write (partly open)

**Found by** a model tester.

**Symptom.** A guest of a shared image wrote A and B under 0.4.0, and got `EIO` for A again after an orderly upgrade.

**Cause.** The first version of [keyed checksums](../../decisions/checksums.md) ignored every overwrite that only a CRC identified, so nothing explained B.

**Fix.** They count after an orderly stop, which leaves no request to resend, and not after a crash.

**Test.** `agent_upgrade_fails_repeated_write.py`. With `--trailer` it still reproduces, as in 0.4.0: nothing tells that write from a resent one.

**Cost.** None.
