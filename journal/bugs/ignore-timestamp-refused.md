# `--ignore` of a timestamp column was refused

**Found by** a model acting as an independent tester, at 71d9c1c. A warm night exited 2, for lack of `ts.weekday`.

**Cause.** The check `columns` looked for each feature's name in `--ignore`, and not for the column that it comes from.

**Fix.** It matches the column, in any spelling that the reader accepts. So does `--features`.

**Cost.** None.

**Test.** `tests/bugs/columns/ignore-timestamp-refused.py`, which fails without the fix.
