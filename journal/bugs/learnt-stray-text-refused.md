# A rare spelling that the model had learnt was refused

- **Found by:** A model acting as a tester.
- **How it showed:** 4% of the true rows had `True`, and the others `true`. Python refused a call with the text `True`.
- **Cause:** [The rule for stray spellings](one-stray-value-stops-typed-scoring.md) left that text out of the column's form, so it looked respelt.
- **Fix:** That rule is undone for booleans and dates.
- **Cost:** One such row gets the column's typed values refused again. Their texts score.
- **Test:** `tests/bugs/spelling/learnt-stray-text-refused.py`.
