# Snowflake's quoted strings were trained with their quotes

- **Found by:** A model acting as an independent tester.
- **How it showed:** The held-out AUC was 0.75, and 0.51 on the values that serving sends.
- **Cause:** Its nulls counted as a sign of the dialect without quotes, although every quote worked.
- **Fix:** Nulls no longer outvote quotes that enclose fields and work.
- **Cost:** None.
- **Test:** `tests/bugs/reading/snowflake-quotes-kept-in-values.py`.
