# One odd row stopped all typed scoring of its column

- **Found by:** A model acting as a tester.
- **How it showed:** One row of 10,000 had `1,000` among the positions 1 to 5. Python then refused the number 1, until a night without such a row.
- **Cause:** Each night's sample decided afresh which typed values a column took, and it counted different values, not rows.
- **Fix:** [It is settled once](../categories-are-text.md), and a spelling that only one row has does not count.
- **Cost:** That row's own value scores as unseen when it is typed.
- **Test:** `tests/bugs/spelling/lone-value-stops-typed-scoring.py`, and `NoLaterNightChangesThat`.
