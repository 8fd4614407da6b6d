# A repeated conversion skipped its verification

**Found by** a model tester.

**Symptom.** A conversion that followed a cancelled one emptied the only intact copy of a block.

**Cause.** The primary's result was valid for the whole epoch, which can last for months. The order to empty a replica did not expire either.

**Fix.** The leader gives each verification an id, and forgets it when the conversion ends. The result and the order expire a minute after the verification has ended.

**Test.** `repeated_conversion_skips_verification.py`.

**Cost.** A new leader verifies again. The conversion of a pair waits until its primary is upgraded.
