# A column that later files add was dropped as another's namesake

- **Found by:** A model acting as an independent tester.
- **How it showed:** `user.country` beside `country` was never trained.
- **Cause:** The union of the headers matched loosely. See [missing-column-read-from-namesake](missing-column-read-from-namesake.md).
- **Fix:** The union grows until every field of every header, and every folder's key, is read as one column.
- **Cost:** None.
- **Test:** `tests/bugs/columns/new-column-dropped-as-namesake.py`, and `src/input/plan/whole_input_test.cc`.
