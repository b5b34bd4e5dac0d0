# A backslash that the writer had doubled was learnt as two

**Found by** a model acting as an independent tester. Spark wrote `C:\a,1` as `"C:\\a,1"`. Python scored the real value 0.20, where it had 50% clicks.

**Cause.** Only `\"` shows Spark's quoting. Without one, [the schema noted the two backslashes](spark-backslashes-kept.md) and the model learnt them.

**Fix.** While the quoting is only assumed, such a value stops the job, or the scoring, and the message names `--quote`. The parser checks every row, since a sample misses a rare value. Snowflake doubles backslashes without quotes, so those count too. Columns that are not read, damaged lines and the null `\\N` do not. Only batches with a point or a backslash are searched.

**Cost.** Values that really have two, such as `\\server\share`, need `--quote double`. A model that has the old note still reads two as two. `replay` repeats a night's own options, so it takes `--quote` for the nights that had none; without that, no night of 0.3.0 with such a value could be replayed. The same holds for `--header` and `--max-damaged`.

The first check split a row with two backslashes once more. It now finds the field among the bounds that the parser has anyway. These are the added instructions of `eval` on 40,000 rows, by callgrind at `-O1`, against a build without the check:

| Every row has | First check | Now |
| --- | --- | --- |
| Criteo's columns | 0.0% | 0.0% |
| 22 CSV columns, with a point or `\N` in one | 0.1% or 0.6% | The same |
| Two backslashes in an ignored column, in quotes | 33% | 1.3% |
| The same without quotes | 42% | 5.0% |

**Test.** `WholeInput.DoubledBackslashesNeedTheUsersWord`, and `tests/cluster/test_doubtful_input.py`.
