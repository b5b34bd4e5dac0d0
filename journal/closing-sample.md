# Ending the night on a sample of all of it

The bias is a running average, so the model is calibrated to the last rows. With a daily cycle, that is the wrong level for the next day.
The figures are log loss above tuned sequential AdaGrad, then calibration, on the cases of `bench/input_order.py` with 2.4M rows and 8 workers,
one run each.

| Held back and trained last | Daily cycle | Last hour's clicks late | Three runs of kinds | Drift |
| --- | --: | --: | --: | --: |
| Nothing | +1.74%, 0.762 | +20.8%, 0.325 | +4.47%, 0.939 | +0.09%, 1.008 |
| 10% | +0.17%, 0.928 | +5.53%, 0.597 | +0.85%, 0.964 | +0.78%, 1.061 |
| 20% | +0.03%, 0.978 | +1.00%, 0.812 | +0.20%, 0.976 | +2.10%, 1.105 |
| **By what samples show** | +0.03%, 0.987 | +0.03%, 0.962 | +0.05%, 0.997 | +0.09%, 1.007 |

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

## Not solved

Input with both drift and a cycle gets the closing sample, and loses what time order had gained: see the `cycle-drift` case in
docs/learning.md. Training only the bias on a short sample should keep most of it, but those rows would teach the weights nothing.
That was not built. A rate that drifts up and then down again is taken for a cycle.
