# A code with a leading zero that came later took the weight of another

- **Found by:** A model acting as a tester.
- **How it showed:** Under `--categorical`, `010` first came on the second night. It had 50% clicks and `10` had 8%, but both scored 0.33.
- **Cause:** The first night's sample [settled that zeros meant nothing](../leading-zeros.md), even in a declared column.
- **Fix:** [A declared category is its text](../categories-are-text.md). The two score 0.56 and 0.08.
- **Cost:** A writer that begins to pad a declared column makes new values.
- **Test:** `tests/cluster/test_declared_categories.py`, and `ADeclaredCategoryIsItsText`.
