# Parts without a header ignored the first part's order

- **Found by:** A model acting as an independent tester.
- **How it showed:** Books were trained as users in five of six parts.
- **Cause:** A file without a header was always read in the usual order.
- **Fix:** The schema records the width of a header in another order. A file of that width without a header, trained or scored, then needs `--columns`. The same holds for `criteo`.
- **Cost:** The heads of up to 256 files are read at submission. One new field in the schema.
- **Test:** `tests/bugs/columns/ratings-parts-without-header-swapped.py`, and `src/input/plan/whole_input_test.cc`.
