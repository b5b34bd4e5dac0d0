# `predict --data - -` printed nothing

**Found by** a model acting as an independent tester, at 71d9c1c. It exited 0 with no line for 1,000 records.

**Cause.** The second `-` copied the exhausted input, and replaced the first copy.

**Fix.** `PipedInput` refuses standard input or a pipe that is named twice.

**Cost.** None.

**Test.** `tests/bugs/serving/predict-stdin-twice.py`, which fails without the fix.
