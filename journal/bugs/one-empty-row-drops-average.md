# One empty row halved the score of a column's empty values

- **Found by:** A model acting as an independent tester.
- **How it showed:** After a warm start on 200 rows, one of them with an empty site, an empty site scored about half as much as a new one.
- **Cause:** From 200 rows on, any empty value counted as learnt, though its weight starts from 0 and had hardly moved.
- **Fix:** Nights of every size share one rule. The empty value's own weight takes over from the average once it is as far from 0, once it fits the empty rows better by a log likelihood of 2, or once those are 1% of a usual night. The model carries that evidence from night to night.
  A count of rows was tried first, and no threshold fits. 200 empty rows that click at the average rate of 0.11 still scored 0.07 by their own weight, while 450 that click at 0.03 would have kept the average.
- **Cost:** Two more sums for each column of the level sample, and one more field in the model. On a large night the evidence comes from the sample, so a rare empty value whose weight is nearer to 0 than the average may keep the average for some nights.
- **Test:** `tests/bugs/learning/one-empty-row-drops-average.py`, and `src/protocol/column_averages_test.cc`.
