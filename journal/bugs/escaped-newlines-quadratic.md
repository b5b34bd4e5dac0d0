# One escaped field of many lines stalled `train`

- **Found by:** A model acting as an independent tester.
- **How it showed:** A file of 6.6 MB took over 100 s.
- **Cause:** To find a piece's first row, each inner line was followed to the record's end.
- **Fix:** Under `escaped`, only the line before can span a line, so each is looked at once.
- **Cost:** None.
- **Test:** `tests/bugs/reading/escaped-newlines-quadratic.py`.
