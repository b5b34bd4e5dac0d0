# A `libsvm` index that is repeated without meaning costs 3% of loss (open)

**Found by** a model acting as an independent tester. A tenth of the rows have one index 48 times, which says nothing about their clicks.

**Cause.** Repeats add up, so that feature has the value 48 there and 1 elsewhere. No one weight fits both.

**Why it is open.** Counting an index once would fit this night, and lose one in which the repeats are counts. The file does not say which it is. Refusing repeats would break input that the manual accepts.

**Test.** `tests/bugs/learning/repeated-index-unsettles-factors.py`, which is expected to fail.
