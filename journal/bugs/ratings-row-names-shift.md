# Ratings with R's row names were read shifted

- **Found by:** A model acting as an independent tester.
- **How it showed:** The RMSE was 59, for ratings of 1 to 5.
- **Cause:** The header's width was never compared with the rows'.
- **Fix:** Rows that are wider than their header are refused, unless `--columns` names all their fields.
- **Cost:** A header that leaves out the last columns needs `--columns` too.
- **Test:** `tests/bugs/columns/ratings-row-names-shift.py`, and `src/input/plan/whole_input_test.cc`.
