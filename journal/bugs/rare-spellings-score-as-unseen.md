# A typed 7 scored as unseen where a few codes were written `007`

- **Found by:** A model acting as an independent tester.
- **How it showed:** A model had learnt `007` beside 40 plain numbers. Python's 7 got the score of an unknown value, and no error.
- **Cause:** `007` and `7` were two values unless all numbers had one width. A typed number was refused only if over 5% of the latest night's were padded.
- **Fix:** In a column of codes, leading zeros make no difference, and [the first numbers settle it](../leading-zeros.md) for good.
- **Cost:** See that page. Columns that keep their zeros [still had the bug](kept-zeros-score-as-unseen.md).
- **Test:** `src/data/input/schema/typed_forms_test.cc`, which took over from a script.
