# Ids written as 2.371 scored as unseen

**Found by** a model acting as an independent tester.

**How it showed.** A scored file with `2,371` was refused, but one with `2.371` or a no-break space exited 0 with every score wrong.

**Cause.** `IsFormatted` had a list of three marks.

**Fix.** `PlainDigitsOf` takes any text that reads as a whole number, under either convention, and is not plain digits.

**Not taken.** Counting every number that is not plain digits would refuse a file in which versions 10 and 11 are followed by 11.1.

**Test.** `tests/bugs/spelling/european-thousands-score-as-unseen.py`, which failed without the fix. `value-gets-one-verdict.py` checks the rule, and gave 128 wrong verdicts before.
