# A custom model that diverges in a few large steps is published

**Found by** a model acting as an independent tester.

**How it shows.** In the last four steps of 1,000 rows, the rate is 200 times too high. Without `--eval`, a model whose loss went from 0.48 to between 4 and 23 is published.

**Causes.** There are two.

1. [The late loss](custom-divergence-published.md) was a mean over at least 16 steps, however large.
2. A step's loss comes before its push, and its pull may lack the task's last pushes.

**An earlier fix of the first.** The late loss also followed the last 2,000 rows, by at most a factor of 1.9 for each step. So three large steps were enough, and one outlier was not.

| With that fix, 10 runs each | The last three steps' losses | Refused |
| --- | --- | --- |
| `staleness = 0` | 1.55, 10.85, 9.14 | 10 |
| The default staleness | At most 1.18, and in 3 runs no rise at all | 0 |

**Attempts at the second.** No rule about losses can refuse those three runs, which report what a sound night does. Two other ways were weighed, and not built:

| Way | Why not |
| --- | --- |
| Refuse pushes that are far larger at the end | A worker may push its totals in its last step, or values that change no score. Only its own formula tells those from this one. |
| Score a sample of the training rows, as for other models | Without `--eval` a worker need not give `finish` a way to score, and this one gives none. |

**Fix.** [The final check](../final-check.md) runs the worker once more on the final weights. The late loss is judged only without that check.

**Cost of the earlier fix.** Two more calls of `pow` for each step on each replica. In a copy of the rule in NumPy, with a quick mean over 1,000 rows, 2 of 6,000 sound nights with long-tailed losses were refused, and none before.

**Tests.** `three-diverged-steps-published.py` failed without the earlier fix, and `late-divergence-in-large-steps-published.py` without the final check. Both are in `tests/bugs/modules`.
