# Under `--columns`, a first row that was a rare click was taken for a header

- **Found by:** A model acting as an independent tester.
- **How it showed:** With `--columns click,mobile,user --positive click`, the row `click,mobile,u0` was not trained, and 5,000 rows gave 4,999 scores.
- **Cause:** The fix of [header-taken-for-row-under-columns](header-taken-for-row-under-columns.md) wanted each name to come back within 20 lines, and took every other such line for a header.
- **Fix:** A label of `--positive` is known to be a value, and values are looked for in the file's whole head. A name above a field of numbers shows a header. A line for which the signs disagree, or rest on one word, is refused.
- **Cost:** A header that differs from `--columns`, and that would also be a sound row, may now need its own names in `--columns`.
- **Test:** `tests/bugs/columns/first-click-taken-for-header.py`, which lost the row, and `src/input/plan/whole_input_test.cc`.
- **Left open:** `row-of-names-taken-for-header.py`. Under `--columns click,query,page,user --positive click`, the row `click,query,page,u0` is, byte for byte, a header that renames one column. Refusing only lines whose names are all out of place would pass the script and leave the bug.
