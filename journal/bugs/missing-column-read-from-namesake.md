# A missing column was read from another, even the label

- **Found by:** A model acting as an independent tester.
- **How it showed:** A file without `previous.click` got its label as that feature.
- **Cause:** A loose match could take a field that another column named exactly.
- **Fix:** `NameIndex` ranks matches by case, punctuation and table, and gives a field only to the closest of the known columns. The schema records the unused columns, so that they keep their fields too.
- **Cost:** One new field in the schema.
- **Test:** `tests/bugs/columns/missing-column-read-from-namesake.py`, and `src/input/plan/whole_input_test.cc`.
