# One machine's clock ended a job hours before its deadline

- **Found by** a model acting as an independent tester.
- **Showed:** the clock of the master's machine jumped five hours ahead, and a job with `--deadline 3h` failed at once.
- **Cause:** that machine's agent compared the deadline with its own clock alone.
- **Fix:** agents give their time when they greet a delegate, and greet again when their clock is set. The deadline must have passed by the agent's own clock and by the median of the others'. An agent that has been alone for 10 s goes by its own. A steady clock would not do, since a new master has no earlier reading.
- **Left:** the command that follows a job still goes by its own clock, which set the deadline. A local cluster has only that one.
- **Cost:** if most other clocks are behind and the command has gone, the job ends that much later.
- **Tests:** `tests/bugs/hangs/clock-jump-ends-job-before-deadline.py`.
