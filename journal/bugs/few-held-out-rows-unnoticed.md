# Held-out rows that were under 0.1% of `--data` went unnoticed

**Found by** the journal, as the rest of [an earlier bug](held-out-sample-unnoticed.md). A thousand held-out rows were all among 2.5 million, and the model was published.

**Cause.** Both sides were sampled by hash, and the night's sample met too few of the held-out rows.

**Fix.** `train` picks up to 384 held-out rows of each label, and the workers count the training rows that equal them. The night's size then does not matter.
If n0, n1 and n2 of them come never, once and twice, chance gives at most n1 = √(2 n0 n2), for any rates at which rows recur. The excess must be a fifth, or 90% for totals and ratings.
Clicked rows must bear it out, and must seldom come with the other label, so that tomorrow's rows of the same users pass.

**Cost.** With `--eval`: a look into a filter of 8 KiB for each training row, 6 KiB in the job's record, and 4,000 to 100,000 held-out rows read at submission.

**Test.** `tests/bugs/gate/few-held-out-rows-unnoticed.py`, and `test_a_few_held_out_rows_in_a_large_night` in `tests/cluster/test_known_nights.py`, which exited 0 before.
