# Under `--columns`, a first row was taken for a header

- **Found by:** A model acting as an independent tester.
- **How it showed:** A query `click` became that file's label.
- **Cause:** One matching name was enough.
- **Fix:** The need for two names was already in this tree. A line with only some of the names is now also a row if one of its values recurs below it.
- **Cost:** None.
- **Test:** `tests/bugs/columns/first-row-taken-for-header.py`, and `src/input/plan/whole_input_test.cc`. The script fails against 0.2.0.
