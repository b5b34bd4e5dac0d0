# Ending the night on a sample of all of it

The bias is a running average, so the model is calibrated to the last rows. With a daily cycle, that is the wrong level for the next day.
The figures are log loss above tuned sequential AdaGrad, then calibration, on the cases of `bench/input_order.py` with 2.4M rows and 8 workers,
one run each.

| Held back and trained last | Daily cycle | Last hour's clicks late | Three runs of kinds | Drift |
| --- | --: | --: | --: | --: |
| Nothing | +1.74%, 0.762 | +20.8%, 0.325 | +4.47%, 0.939 | +0.09%, 1.008 |
| 10% | +0.17%, 0.928 | +5.53%, 0.597 | +0.85%, 0.964 | +0.78%, 1.061 |
| 20% | +0.03%, 0.978 | +1.00%, 0.812 | +0.20%, 0.976 | +2.10%, 1.105 |
| By what samples show: 52 to 60%, or nothing | +0.03%, 0.987 | +0.03%, 0.962 | +0.05%, 0.997 | +0.09%, 1.007 |

We had guessed that a short closing sample would reset the bias and leave the weights alone, so that every job could have one. It does not:
frequent features follow the old rows within a tenth of the night. And a short one is not even enough, since the bias needs about four of its
horizons to forget an hour without clicks. So no one share suits all inputs, and the planner has to tell them apart.

## Telling drift from a cycle

Drift moved the generator's click rate by up to 20% over the night, so a rate that merely varies proves nothing. But it moved steadily.
The planner fits a line to the rates at 72 places, and tests the lack of fit. A full cycle leaves at least 39% of its variance beside any line.

Our first rule closed on a sample unless there was a significant trend. One of three drifting sets had too small a trend, and would have paid
for nothing. The rule now needs evidence of harm, which also leaves ordinary input in the order that it had. It fired on none of eight more
drifting sets, and on all of eleven with a cycle, among them a click rate of 2%, 96,000 rows, and an archive for each hour.

Runs of different kinds may have one click rate, so neighbouring places are also compared by the features that they share. In a narrow table,
an hour column at first passed for such runs. More than eight breaks now do not count.

The sample is made of the heads of segments, because those are cheap to reach in an archive that has no restart points.

## Drift and a cycle together

Real logs have both, and there the long sample (commit 18f5f07) undid what time order had gained. So the model was told which rows close the night.
Its bias then starts afresh, and the weights' gradients can be scaled down. The sequential learner gets these rows in order, and ends at 0.771.

| Closing sample | Cycle and drift | Cycle | Late clicks |
| --- | --: | --: | --: |
| 52%, trained as usual | +1.01%, 1.135 | +0.02%, 0.996 | +0.03%, 0.969 |
| 10%, fresh bias | +0.13%, 1.135 | +0.03%, 0.992 | +0.26%, 0.905 |
| 10%, fresh bias, weights untouched | −0.87%, 1.122 | +0.10%, 1.000 | +0.44%, 0.884 |
| 15%, fresh bias, gradients at a fifth | −0.51%, 1.141 | +0.04%, 0.998 | +6.23%, 0.577 |
| **12%, the same, and the last third leaves the bias alone** | −0.64%, 1.129 | +0.05%, 0.992 | 0.944 to 0.983 in 16 runs |

The late case was erratic at first. By our arithmetic, one slow task that trains a split without clicks after the others have ended the sample
explains it. Scattering the last quarter's splits still left 2 bad runs in 12. Keeping the last hours away from the bias left none.

A short sample is noisy in a small job: 240,000 rows ended at 0.91, and 96,000 at 0.96. Inputs with under 80,000 clicks so keep the long sample.

## Small nights with a date and an hour

The gate's made-up sites (`tests/cluster/nights.py`) predicted the next day 0.6 to 1.6 times over. Part of that was the generator, which
rescales each day's odds by a factor that no model can know. Without it, and with no weekend effect, two faults remained. The figures are the
root mean square of log calibration over four sites, at a click rate of 8%, with 2 workers and warm starts.

| | 50,000 rows, 8 nights | 400,000 rows, 4 nights |
| --- | --: | --: |
| Before | 9.4% | 7.4% |
| No gradient for a column that is constant all night | 6.9% | 4.8% |
| A closing sample on every night | 7.0% | 4.2% |
| Both | 5.8% | 1.8% |
| The first, and the planner's new rule (chosen) | 5.8% | 2.4% |

A new date has an untouched AdaGrad sum, so it took the night's change of level faster than the bias did, and tomorrow's rows lacked it.
And traffic that peaks in the evening squeezes the cycle into something like a line, which 13,000 sampled clicks could not tell from drift.
The planner now reads 30,000 clicks however few the places are. Where a column shows that the input is one day in order, it asks for evidence
of drift, not of a cycle.

A strong trend still passed for that evidence. On twelve sites of 100,000 rows, three nights each, 5 nights so ended in file order, three of them
at 0.89 to 0.91. Now only drift in features' effects counts. Against the day's own click rate, the three nights' means are 0.985, 1.000 and 0.993,
with deviations of 2.5%, 1.6% and 1.8%.

A file sorted by a strong column also has a steady trend, and calibrated at 1.77. A rate that triples now counts as runs of kinds: 0.98.

Drifting jobs of 480,000 rows calibrated at 1.04 to 1.08, as the bias averaged over a sixth of the night. Its horizon now follows the clicks
that it needs to be calm, not a fixed number of rows: 1.011 and 1.017.

## The level that drift has reached

With drift and a cycle, the closing sample left the model at the night's mean rate, 13% above the next day's. A cycle ends the day where it
began, so the planner now fits waves and a line to the hours' levels, and the closing rows are fitted without half the line's rise.

- **Who measures.** Workers see every label, but tallies on the servers would change the model's format, and through the master they come
  too late, as closing splits are granted ahead. Neither was built. The planner reads up to 400,000 clicks, only where the rate is uneven.
- **Not the raw rate.** A viral value also leaves a gap, which its weight already explains. So a level is the intercept of a place in a small
  logistic regression. The same model stopped a viral value from passing for a cycle: +0.04% on that case.
- **Other gaps.** Late clicks, a step at midnight and part of a day change all rows alike, whereas drift changes features one by one. Without
  that sign, the levels must fit a smooth cycle and a line, and no single longer wave.

The sequential learner's poor calibration had flattered the loss: against it at its best bias, the old −0.9% was a loss. Replays, 4.8M rows:

| Gradients of the closing sample | Cycle and drift | Cycle | Cycle, with an hour column |
| --- | --: | --: | --: |
| In full (**chosen where effects hold still**) | 0.30507 | 0.34708 | 0.34574 |
| A fifth, as before | 0.30131 | 0.34709 | 0.34611 |
| None | 0.30039 | 0.34737 | |
| Over the root of a feature's rows in the step | 0.30046 | 0.34712 | 0.34623 |
| Over their number (**chosen where they drift**) | 0.30032 | 0.34723 | 0.34636 |

Real runs of seeds 1 and 3 to 8 calibrated at 1.016, 1.009, 1.009, 0.941, 1.020, 1.001 and 0.974, and lost 0.16 to 0.27%.

## Drift that bends

In the seed that missed, the rate rose by 27%, and ever faster. For a drift of *a t + b t²*, half the gap falls short of the last level by *b* / 6: there, 3.5%.
One day cannot show *b*, since a parabola less its chord is itself a cycle. A fit that trusts the cycle to have only two waves knows *b* / 6 to 3.3%, and with
three waves to 5.7%, while the generator's own *b* / 6 varies by 2.3%. But two days' gaps differ by 2 *b*. So a model records its gap, and the next night adds a
twelfth of the difference. That needs no hourly shape, which a weekend would change.

Leaving out the last two hours also cost more than we had thought: the slope's deviation is 0.024 without them, and 0.014 with. They now count unless they lower
it by more than chance. A test on both sides threw them out just where drift sped up (seed 16: 0.948, now 0.969).

The error in the level (root mean square), in 20,000 simulated pairs of days with the planner's noise:

| Drift | The night's mean | Gap of 22 hours | Of 24 | With the previous day's (**chosen**) |
| --- | --: | --: | --: | --: |
| The generator's | 17% | 3.1% | 2.4% | 1.2% |
| A straight line | 18% | 1.2% | 0.7% | 0.8% |
| A random walk of 12% a day | 7.0% | 5.7% | 3.9% | 4.3% |

| Real runs | Before | After |
| --- | --: | --: |
| First nights, seeds 21 to 28 | 0.964 to 1.017 | 0.970 to 1.021 |
| First night, seed 5 | 0.939 | 0.948 |
| Second nights, seeds 11 to 18: range, root mean square | 0.983 to 1.032, 1.8% | 0.988 to 1.029, 1.2% |

The last two rows had the test on both sides. Repeats of one plan differ too: ten runs with a cycle and a viral value gave 0.967 to 0.992.

Over HTTP on one machine, measuring drift in 4.8M rows fetched 875 MB more, and delayed the start from 0.8 to 1.8 s. At 1 Gbit/s that would be 7 s.
We kept it: half the clicks would widen the slope's deviation by 40%.

## Sorted by label, in many files

Balanced splits at first needed at most 1,024 files, and the gate skipped a sample that was unlike its night, as a sorted night's is.
So these were published. Calibration on held-out rows, after 1M rows with 0.5% and 4% clicks, one run each:

| Clicks | Before | After |
| --- | --: | --: |
| Last, in 2,000 files | 0.021, refused | 0.986, 0.995 |
| First, in 2,000 archives | 0.013, 0.591 | 1.016, 0.982 |
| Last, in 100 archives | 0.024, 0.997 | 0.990, 1.019 |
| In 10 files amid 2,000 | 0.022, 0.575 | 0.972, 1.015 |

A gate alone would not do, since it must allow a factor of 2. So the planner pays for a pass over the archives and a look at both ends of
each file, and searches for a run of clicks when its sample has none.

## Not solved

A hundred archives that are each sorted, with 0.5% clicks, still train badly, and the gate refuses them.
So does a sorted archive of over 256 MiB of text whose start shows one label, after a warning. The gate refuses only a gross error there, and may pass a factor of 4.
A first night misses a strong bend, and no night can follow a random walk within the day.
At a click rate of 1%, the planner's gigabyte holds 40,000 clicks, so by our arithmetic the level is uncertain by 3%.
An input too small for a short closing sample loses the gain of time order.

A sorted archive with a long zstd window cannot be balanced, and the gate let one such model through in ten runs, at a calibration of 0.44. The planner now refuses it, and names the file.
An archive whose size was underestimated also hid its order: its last sample ran on to the true end, and so held both labels. Its size is now measured when the first rows have one label.
