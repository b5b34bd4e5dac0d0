# Under L1 a new value scores as 0, and not as its column's average (open)

**Found by** reading [what the averages had left](../unseen-values.md#left). In the script, one site has most rows and few clicks. With `--l1 1` a new site scores 3 times the night's click rate, and without it 0.99 times.

**Cause.** A model stores no weight of 0. So a scorer cannot tell a new value from one that L1 has left at 0, and the second must keep the score that it was trained with.

**Not built.** Storing the seen values would undo the saving that L1 is for. Shrinking weights towards their column's average, and not towards 0, needs a weight for each column in training, and a new model format.

**Test.** `tests/bugs/learning/unseen-value-lacks-average.py`, which is expected to fail.
