# A backslash that the writer had doubled was learnt as two

**Found by** a model acting as an independent tester. Spark wrote `C:\a,1` as `"C:\\a,1"`. Python scored the real value 0.20, where it had 50% clicks.

**Cause.** Only `\"` shows Spark's quoting. Without one, [the schema noted the two backslashes](spark-backslashes-kept.md) and the model learnt them.

**Fix.** While the quoting is only assumed, such a value stops the job, or the scoring, and the message names `--quote`. The parser checks every row, since a sample misses a rare value. Snowflake doubles backslashes without quotes, so those count too. Columns that are not read, damaged lines and the null `\\N` do not. Only batches with a point or a backslash are searched.

**Cost.** Values that really have two, such as `\\server\share`, need `--quote double`. A model that has the old note still reads two as two.

**Test.** `WholeInput.DoubledBackslashesNeedTheUsersWord`, and `tests/cluster/test_doubtful_input.py`.
