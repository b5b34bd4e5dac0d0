# Under L1 a new value scored as 0, and not as its column's average

**Found by** reading [what the averages had left](../unseen-values.md#left). In the script, one site has most rows and few clicks. With `--l1 1` a new site scored 3 times the night's click rate, and without it 0.99 times.

**Cause.** A model stores no weight of 0. So a scorer could not tell a new value from one that L1 had left at 0, and the second must keep the score that it was trained with.

**Fix.** A column lists the values that any night's level sample has shown at 0, and all others get the average. The new site now scores 0.99. Only a column whose values recur in the sample has an average for new ones, so the list is short. Storing every seen value would undo the saving that L1 is for.

**Left.** A value at 0 that is too rare for every sample scores as new, as before. Such values have at most about 1 row in 2,048. A column with over 128 zeros keeps the old rule, as does one whose L1 was raised, or whose zeros an earlier release met.

**Cost.** A model has up to 8,192 more numbers. A reader of 0.4.0 ignores them, and scores new values as it did. Time was not measured.

**Test.** `tests/bugs/learning/unseen-value-lacks-average.py`.
