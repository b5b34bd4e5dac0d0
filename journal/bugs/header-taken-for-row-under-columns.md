# Under `--columns`, a header was taken for a row

- **Found by:** A model acting as an independent tester.
- **How it showed:** 5,000 rows gave 5,001 scores, with the labels `click` and `view` under a header that differed from `--columns` in one name.
- **Cause:** One value that recurred below the first line made it a row, even if that was a column's name.
- **Fix:** Names from `--columns` make the line a row only if all of them recur.
- **Cost:** None.
- **Test:** `tests/bugs/columns/header-taken-for-row-under-columns.py`, and `src/input/plan/whole_input_test.cc`.
