# A night without leading zeros made `encode` miss learnt zip codes

**Found by** a model acting as an independent tester. After a custom worker's second night, the number 2134 no longer found the key of `02134`.

**Cause.** The written width was dropped whenever a night's sample had no leading zero.

**Fix.** It is dropped only if the sample also has a whole number that is shorter.

**Cost.** None.

**Test.** `tests/bugs/spelling/encode-forgets-zeros.py`, which fails without the fix.
