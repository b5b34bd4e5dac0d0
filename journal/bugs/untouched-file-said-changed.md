# A rerun on untouched files said that they had changed

**Found by** a model acting as an independent tester. A job on one hour's folder of a trained day exited 2, as did one on two trained nights after a column had got its type.

**Cause.** Before a job is skipped, its files' rows are compared with stored digests. They were hashed with tonight's columns and types, and any difference counted as a change.

**Fix.** [An hour's folder keeps its hashes](copied-hour-trained-twice.md). A night that was hashed with other columns or types is not compared.

**Cost.** Such a night is known only by its files' places, sizes, times and sampled blocks, as in 0.2.0.

**Test.** `tests/bugs/exactly-once/untouched-file-said-changed.py`, and `test_untouched_nights_are_skipped_after_a_column_got_its_type` in `tests/cluster/test_known_nights.py`. Both exited 2 before.
