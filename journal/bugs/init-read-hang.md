# One hung read of `--init` stalled a job for 56 s

**Found by** a model acting as an independent tester. The wait grew with the model's size.

**Cause.** All of making the weights counted as progress, which left only a limit on the whole load.

**Fix.** Already fixed by the work for 0.3.0: [a load is judged by its pieces](../stalls.md#loads-and-exports), and gets 7.5 s for each. The script's stall is 9 s.

**Cost.** None.

**Test.** `tests/bugs/hangs/init-read-hang.py`, which fails at 71d9c1c. At 71d9c1c it showed only in some runs, by which read hung. `Progress.AServerThatHangsWhileItLoadsGoesWithinThePromise` does not depend on chance.
