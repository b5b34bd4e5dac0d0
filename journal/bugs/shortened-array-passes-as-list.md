# An array that NumPy had shortened passed as a whole list

**Found by** a model acting as an independent tester.

**How it showed.** `[1 2 3 ... 7 8 9]` was read as seven items. Users who click 80% scored 0.44.

**Cause.** `...` passed for a number.

**Fix.** A bare `...` between numbers or quoted items makes the line damaged, and the message names the remedy. Among bare words it is still a word.

**Test.** `tests/bugs/spelling/shortened-array-passes-as-list.py`, which failed without the fix.
