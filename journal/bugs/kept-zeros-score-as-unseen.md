# A typed 7 scored as unseen where a column kept the zeros of `007`

- **Found by:** A model acting as a tester.
- **How it showed:** A list, and a category of mostly words, had learnt `007` beside 40 plain numbers. Python's 7 scored 0.11, and `007` 0.76.
- **Cause:** Typed numbers were refused only if over 5% of the latest night's different numbers were written otherwise.
- **Fix:** [The first night settles it](../categories-are-text.md). If two of its rows have a number that no typed one gives, the column takes none.
- **Cost:** Such a column takes only text, even for its plain numbers. A `007` that first comes on a later night is another value than the typed 7.
- **Test:** `tests/bugs/spelling/kept-zeros-score-as-unseen.py`, and `typed_forms_test.cc`.
