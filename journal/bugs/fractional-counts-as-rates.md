# Fractional counts under 1 were read as rates

- **Found by:** A model acting as an independent tester.
- **How it showed:** The model predicted 62 times the real conversions.
- **Cause:** Each label under 1 was a rate, whatever the others were.
- **Fix:** The sample chooses rates, whole counts or fractional counts for the column. A count among rates stops the job. A fraction under 1 among whole counts is damage, weighed as a rate, so that `lost-clicks` sees it.
- **Cost:** One new field in the schema.
- **Test:** `tests/bugs/learning/fractional-counts-as-rates.py`, and `src/input/plan/whole_input_test.cc`.
