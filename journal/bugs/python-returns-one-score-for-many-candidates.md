# Python gave one score for five candidates

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** After a rollback to a version without `slot`, a request whose only long column was `slot` got one score. HTTP and C gave five.

**Cause.** Python counted rows only in the columns that the version reads.

**Fix.** If all of those have one row, the other columns of a dict are counted too. Their values are still not read.

**Test.** `tests/bugs/callers/python-returns-one-score-for-many-candidates.py`, and `tests/cluster/test_containers.py`, which demands the same scores from every container.
