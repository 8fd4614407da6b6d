# The wait for a reply's witnesses could spin

`test/cluster` found it, because a goroutine that never blocks stops its virtual clock.

**Symptom.** On a real clock, a request used a whole core for up to 5 ms just after a server had returned. No answer was wrong.

**Cause.** `waitForConfirmation` asks witnesses while the agreement is degraded, and only then removes their completed swaps.
If the agreement changed to a plain majority before `unanimityTimeout`, a completed swap stayed in its `select` as a closed channel.

**Fix.** Once a request may ask the units, that stays so. The timeout had the same effect already.

**Test.** No test forces this order. A random run that reaches it ends with the stack of the spinning goroutine.
