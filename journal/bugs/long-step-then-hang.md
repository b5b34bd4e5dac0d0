# After one long step, a hang cost twice its length

**Found by** a model acting as an independent tester. After first steps of 25 s, one hang stopped every task for 52 s.

**Cause.** The longest step of any task doubled everybody's limit, with no cap. [An earlier fix](recurring-long-step-always-killed.md) was taken back.

**Fix.** A worker reports for how long it has used no processor time. One that is idle so for 20 s is hung, whatever one earlier step took. A custom worker is exempt in its attempt's first three steps, after a predecessor was cut off, and up to twice a length that steps have had more than once. A built-in worker is never exempt, which also ends the two minutes for its fourth hang at one step.

**Cost.** A custom worker's second step of over 20 s is cut off once, if it only sleeps or waits for another process. A hang that spins still gets twice the longest step, since it looks like one.

**Tests.** `tests/bugs/hangs/long-step-then-hang.py`. In the simulator, `Stalls.AHangAfterOneLongStepEndsWithinThePromise` took 82 s without the fix, and `Stalls.EveryHangOfABuiltInWorkerEndsWithinThePromise` 121 s. `Stalls.LongStepsThatRecurAreLeftAlone` and `Progress.OnlyAWorkerThatComputesGetsTwiceOneLongStep` guard healthy workers.
