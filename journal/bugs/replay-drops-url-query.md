# A replay read a URL without its query

- **Found by:** A model acting as an independent tester.
- **How it showed:** A night from `day1.csv?country=de` was replayed from `day1.csv`, and 3,000 rows became 9,000.
- **Cause:** A query may hold a secret, so it is not recorded, but the night still counted as replayable.
- **Fix:** A night with a query in `--data` or `--eval` records no arguments, so `replay` refuses it before training anything.
- **Cost:** Such nights must be trained again by hand, even if the query selects nothing.
- **Test:** `tests/bugs/replay/replay-drops-url-query.py`, which fails without the fix.
