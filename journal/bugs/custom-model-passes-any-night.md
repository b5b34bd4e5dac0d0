# A custom worker's model passed any night

**Found by** a model acting as a tester, at b86985e. A night without a click replaced a custom model, with `--eval` and exit code 0. `train` refused the same file.

**Cause.** The gate skipped `run`, on the ground that only the worker knows what its labels mean. But Nightjar parses those labels, and most checks compare one night's input with the last.

**Fix.** `run` gets the checks of the input, and with `--eval` those of the held-out scores. A `Feed` counts the labels of each step, so their totals are exact through faults. A worker with its own parser is judged by the sample's labels and estimated rows, and not by the checks that need exact totals.

The worker is not asked to score training rows, as the built-in ones are: its `score` was promised held-out rows only. `worse` and `no-signal` would need its code to run on the parent's weights, so they stay out.

**A diverged loss without `--eval`.** A loss that is not finite already failed the job. For a finite one, the gate had a rule: twice the loss of a coin's toss, or 1.5 times a constant's RMSE. Three ways to apply it to the reported loss were considered:

| Compare the mean loss with | Why not |
| --- | --- |
| A coin's toss alone | A custom loss may have any scale. One with five negative samples starts at 4.2. |
| The first step alone | A warm start's first step may hold no click, and have a tenth of the night's loss. |
| The larger of both | Chosen, for every kind of model, with the old factors. |

For ratings, the coin's toss was at first the sample's variance. But a sorted archive's sample and first step may hold only one rating, so it is now an error of half their exact range.

The ledger records the first step's loss. A worker's report could be lost with its attempt, and the status's samples are a second apart, by when a small job has diverged and ended.

**What an independent test then found.**

- With a loss scaled by 1,000, a warm start whose first step had no click was refused: the coin's toss protects only losses of the usual scale. The parent's mean loss is in the worker's own scale, so it is now a third starting point. Waiving the check under `--eval` was rejected, since it would not help jobs without one. A loss that grows by design is still refused on its first night, since nothing tells it from divergence.
- A job that 0.3.0 had interrupted was refused for a loss that fell from 1,000 to 1: its snapshot had no first loss, so the first step after the resume was taken for it. Such a snapshot now begins at its mean.
- With `--eval` but no `--data`, log odds of 20 for every row were published, and the report had no scores. The first guess was that the checks waited for a sample of the input. In fact the held-out files were never read, since `--data` settles their schema. That command is now refused.

**Cost.** A job whose labels mean nothing may need `accept`. A loss that is huge from the first step cannot be told from a large scale, and a small late rise hides in the mean: those need `--eval`.

**Test.** `tests/cluster/test_gate_custom.py`, and `model_checks_test.cc`.
