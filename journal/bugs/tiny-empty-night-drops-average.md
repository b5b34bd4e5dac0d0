# A tiny night of empty values halved their score

- **Found by:** A model acting as an independent tester.
- **How it showed:** After a warm start on 20 rows whose site was always empty, an empty site scored 0.059, and a new one still 0.120.
- **Cause:** The fix of [tiny-night-empty](tiny-night-empty.md) counted the empty value as learnt, though its weight had hardly left 0.
- **Fix:** Nights of every size share one rule: an empty value is learnt only from a night that has other values too.
- **Cost:** None.
- **Test:** `tests/bugs/learning/tiny-empty-night-drops-average.py`, which gave 0.059.
