# A custom model that diverged late was published

**Found by** a model acting as an independent tester.

**How it showed.** A worker's rate was a thousand times too high in the last 2% of a night without `--eval`. The published model had fifty times its parent's loss.

**Cause.** The gate judged only [the mean of the reported losses](custom-model-passes-any-night.md), which hides the last steps.

**Fix.** The ledger also keeps a moving geometric mean of the steps' losses, over about 16 steps and at least 2,000 rows. If nothing has scored the final model, `constant` objects when that is over twice all of these:

| Reference | What it lets pass |
| --- | --- |
| The starting points that the mean is compared with | A loss of any scale |
| A coin's toss in the worker's scale: the parent's mean loss, or else the job's, times a coin's loss over a constant's | Last rows with far more clicks than the rest |
| Twice the job's mean | A loss that grows steadily by design |

An arithmetic mean was not chosen, since one row with a huge squared error would refuse a sound night.

**Cost.** Two calls of `pow` for each step on each replica. Input that ends in thousands of clicks may now need `--accept constant`.

**Left.** A step's loss comes before its push. So harm from the last few pushes shows in no loss, and needs `--eval`. So does a loss that is huge from the first step.

**Tests.** `tests/bugs/modules/custom-divergence-published.py`, which failed without the fix, and one each in `ledger_test.cc` and `model_checks_test.cc`.
