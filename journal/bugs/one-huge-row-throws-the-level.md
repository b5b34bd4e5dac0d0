# One row of very many trials threw the level of several epochs

**Found by** CI. `test_epochs_over_heavy_trials_are_calibrated_for_new_rows`, in which one row has 7% of the trials, once scored new rows 6% too low. 21 other runs ranged from 0.97 to 1.00, and 5fde0656 had much the same spread.

**Cause.** Such a row takes its weights over at its first visit. The replay scales up what little the other rows did before, so the row's score is mostly chance, and it counts for 7% of the level.
In a small copy of the training, a row with a tenth of the trials left the level from 18% too low to 5% too high, by its place in the night alone. [Trial weights](penalised-epochs-miscalibrate.md) lowered each by about another 1%.

**Fix.** Over several epochs, a row of trials that has over 2% of a scorer's weight is scored by its own click rate, plus the other rows' common error. So it no longer moves the level. The test's night now scores 0.99 to 1.00.

**What remains.** Such a row with `--weight` has a label of 0 or 1, which tells no rate, so it is still replayed.

**Tests.** That one, and `OverSeveralEpochsARowOfVeryManyTrialsDoesNotMoveTheLevel`.
