# One word among the codes switched the checks of spelling off

**Found by** a model acting as an independent tester.

**How it showed.** With one `unknown` in 8,000 training rows, a scored file that had lost its zeros exited 0.

**Cause.** A spelling was noted only if every sampled value had it.

**Fix.** Up to three placeholders are passed over, as in a numeric column, unless they are the same values in another spelling. A few rows that are not UTF-8 no longer erase that note.

**Left.** A column that mixes codes with many different words gets no check of its zeros.

**Test.** `tests/bugs/spelling/one-word-ends-spelling-checks.py`, which failed without the fix. `value-gets-one-verdict.py` checks the rule, and gave 128 wrong verdicts before.
