# `slices` refused an ordinary night of 2,000 columns

- **Found by:** A model acting as an independent tester.
- **How it showed:** The second night was refused for 520 values that were "rare before", and that had held an eighth of the rows on both nights.
- **Cause:** So wide a night keeps only the two largest slices of each column. A value that was left out counted as absent.
- **Fix:** A full list bounds the share of any value that it lacks. The checks for new, lost and moved values use that bound.
- **Cost:** With over 40 columns, a bot that is not twice as large as the bound may pass, as it cannot be told from a value that was left out.
- **Test:** `tests/bugs/inputs/wide-night-refused-by-slices.py`, which was refused.
