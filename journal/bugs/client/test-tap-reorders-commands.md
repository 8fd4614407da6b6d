# A test's tap reorders commands

A run of CI under the race detector and heavy load hung in `TestKeyThatIsFencedBeforeItsRegistrationIsNotUsed`.

**Cause.** The tap held a registration during a fence, which took 5 s. After 2 s the session probed its third-party target, and the tap let that command overtake the held one. The target dropped it, and with it every later command. TCP cannot reorder them, so the product has no such case.

**Fix.** The tap holds later commands too.

**Test.** With a sleep of 5 s after the fence, the test hung before the change, and passes after it.
