# Rows sorted by a further label were not mixed

**Found by** a model acting as a tester. The value's calibration was 1.41.

**Cause.** Only the first label was tested for sorting.

**Fix.** Every label is, and the figure is 1.01. `test_same_answer.py` then found that a second survey, which a first label of amounts needs, forgot that finding.

**Test.** `tests/bugs/input-meaning/rows-sorted-by-further-label-are-not-mixed.py`.

**Cost.** None.
