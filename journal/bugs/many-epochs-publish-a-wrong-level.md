# Many epochs over a thinned night published a wrong level

**Found by** a model acting as a tester. Twenty epochs of `lr` predicted 1.9 times the clicks of new rows. Six epochs predicted 0.68 of them, even with `--eval` (`epochs-over-few-unclicked-rows-miscalibrate.py`).

**Cause.** The level comes from the training rows, less an estimate of what each taught the model about itself. That estimate treats each weight alone, and its error grows with the amount that it takes out. [A sweep](../levels-weights-and-order.md#several-epochs-over-a-thinned-night) shows that.

**Fix.** The level itself is not mended. Such a job is refused by default if the model has learnt its rows by heart, unless held-out rows show a right level.

**Test.** `tests/bugs/gate/many-epochs-publish-a-wrong-level.py`.

**Cost.** More sound jobs of that kind need `--eval`.
