# A sound row was taken for a later header

- **Found by:** A model acting as an independent tester.
- **How it showed:** `click,mobile,wifi,a7` under `click,mobile,wifi,ad` stopped the job.
- **Cause:** Three quarters of the names were enough for a header that renames a column.
- **Fix:** A sound row with a known label is a header only if it names every column or moves one. Under `--positive`, only the given labels are known, so a row with another label that is spelt like its column is still refused.
- **Cost:** If the label's name is itself a known label, a later header that only renames a column is read as a row.
- **Test:** `tests/bugs/columns/row-taken-for-later-header.py`, and `src/input/plan/whole_input_test.cc`.
