# Tiny nights never taught an empty value whose weight is near 0

- **Found by:** A model acting as an independent tester.
- **How it showed:** Thirty warm starts of 190 rows held 1,700 empty sites, of which 3% were clicks. An empty site still scored as the average.
- **Cause:** After [nearly-empty-night-drops-average](nearly-empty-night-drops-average.md), only a weight's distance from 0 showed that tiny nights had taught it.
- **Fix:** The evidence for the weight now adds up over nights: see [one-empty-row-drops-average](one-empty-row-drops-average.md). The site scores 0.03.
- **Cost:** None beyond that fix's.
- **Test:** `tests/bugs/learning/tiny-nights-never-teach-empty.py`, and `src/protocol/column_averages_test.cc`.
