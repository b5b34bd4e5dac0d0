# The windows of `mf` drifted from its clocks

**Found by** a benchmark. With ten epochs of 20 million ratings and four workers, a third of the runs ended with an RMSE that was up to 7% too high. Release 0.5.0 did the same.

**Cause.** In lockstep a window was meant to hold one step of every worker, but it closed after a number of rows. A task's first steps are short, and so is any step that the pacer cuts. From then on each window held the end of one clock and the beginning of the next.
We believe that this does harm because a swing and its swing back then cancel within a window, so AdaGrad's sum does not grow to damp them. We did not trace that. Jobs whose steps have at most 32,768 rows begin with whole steps, which is why no test showed it.

**Fix.** In lockstep each step counts as a whole one, so a window closes with its clock's last step. A new field of the job says so, and the logs of older jobs replay as they were written.

The rows are `generate ratings --rows 20000000 --test-rows 1000000 --files 16 --seed 8106`, on a busy machine. Runs differ in `--seed` or only in their timing.

| Ten epochs, four workers | Runs | Over 0.5148 | Worst RMSE | CPU-seconds |
| --- | --: | --: | --: | --: |
| Before | 14 | 9 | 0.54273 | 25 |
| Steps of half the size | 8 | 0 | 0.51472 | 33 |
| Steps that are never cut | 12 | 0 | 0.51470 | 23 |
| **Each step counts as whole** | 18 | 0 | 0.51470 | 23 |

Smaller steps cost a third more time, and would only have moved the fault to larger inputs. Steps that are never cut would let one slow machine stall the job.

**Wrong guess.** We first blamed the epochs, and too few updates for a late factor. But 2 million ratings were sound in all 36 runs of 10 and 30 epochs, and three epochs of 66 million had the fault, mildly, in 2 runs of 8.

**Limit.** A job with a range of workers that runs fewer than its most still has windows that span clocks. That was not measured.

**Test.** `WindowTest.InLockstepShortStepsFillAWindowAsWholeOnesDo`.
