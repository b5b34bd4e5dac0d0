# A tiny night of mostly empty values halved their score

- **Found by:** A model acting as an independent tester.
- **How it showed:** After a warm start on 20 rows, 19 of them with an empty site, an empty site scored 0.059, and a new one still 0.120.
- **Cause:** One empty value beside one other made the empty value count as learnt, though its weight had hardly left 0. [tiny-empty-night-drops-average](tiny-empty-night-drops-average.md) mended only nights without any other.
- **Fix:** The level sample also reports the empty value's weight. After a night of under 200 rows, that weight replaces the average only once it is at least as far from 0.
- **Cost:** An empty value whose true weight is nearer to 0 than the average keeps the average until a larger night holds it.
- **Test:** `tests/bugs/learning/nearly-empty-night-drops-average.py`, which gave 0.059, and `src/protocol/column_averages_test.cc`.
