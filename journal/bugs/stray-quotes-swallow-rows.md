# Stray quotes swallowed thousands of rows

- **Found by:** A model acting as an independent tester.
- **How it showed:** 40,000 of 100,000 rows were trained, and none counted as skipped.
- **Cause:** In the vote on whether quoted lines are rows, blank lines and labels of two words voted against, and a damaged first line ended the vote.
- **Fix:** Blank lines do not vote, any text is a label under `--positive`, and a damaged first line only asks for a clearer vote. The job then stops and names `--quote`.
- **Cost:** None.
- **Test:** `tests/bugs/reading/stray-quotes-swallow-rows.py`, and `src/input/plan/whole_input_test.cc`.
