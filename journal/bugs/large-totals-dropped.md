# The largest totals were skipped, and `lost-clicks` was silent

- **Found by:** A model acting as an independent tester.
- **How it showed:** Rows of over a million trials held 95% of the clicks, and the model was published without them.
- **Cause:** Trials had a weight's limit, and a damaged line counted as at most one click.
- **Fix:** Trials may reach 10¹⁰. `CountLostClicks` weighs a damaged row by its count, trials and weight, in text, Parquet and held-out rows.
- **Cost:** None.
- **Test:** `tests/bugs/reading/large-totals-dropped.py`, and `src/input/plan/whole_input_test.cc`.
