# Parquet with `site.id` and `user.id` was refused

- **Found by:** A model acting as an independent tester.
- **How it showed:** The two were said to be one column with two types.
- **Cause:** Stored types were kept by folded name.
- **Fix:** They are kept by field, and reach a column through the same matching as its values.
- **Cost:** None.
- **Test:** `tests/bugs/columns/parquet-dotted-names-refused.py`.
