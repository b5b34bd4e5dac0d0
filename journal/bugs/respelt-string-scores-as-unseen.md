# Python scored respelt strings as unseen

**Found by** a model acting as an independent tester.

**How it showed.** A frame with UUIDs in capitals, or `yes` for `1`, lost the whole effect of the column.

**Cause.** The vote over a call's rows had been [taken out](respelt-check-depends-on-batch.md), and nothing replaced it.

**Fix.** `ValueScorer` refuses a value in a spelling that training's sample did not have, if it has no weight and its usual spelling has one. Each value is judged alone, in Python, the C library and the service.

**Cost.** Python scored 400,000 rows of ten numeric codes in 0.20 to 0.32 s, against 0.15 to 0.24 s at 5fde0656, in three alternating runs. In the one pair on a quiet host it took 31% longer. Columns of other text are not checked.

**Left.** In a hashed matrix either weight may be another value's, so a respelt value passes, or a new one in a strange spelling is refused, about as often as the matrix is full. Dates in another shape still score as unseen. So does a string with other leading zeros, where a column keeps those: it may be a new code. PyTorch modules and `encode` have no such check, since they do not score through these weights.

**Test.** `tests/bugs/spelling/respelt-string-scores-as-unseen.py`, which failed without the fix. `value-gets-one-verdict.py` checks the rule, and gave 128 wrong verdicts before.
