# An empty value that 400 rows had trained still scored as the average

- **Found by:** A model acting as an independent tester.
- **How it showed:** 400 of 400,000 rows had an empty site and clicked at 0.04. Three of 24 models scored them 0.11.
- **Cause:** Since [one-empty-row-drops-average](one-empty-row-drops-average.md), the weight had to fit its rows better, and the level sample had only some 25 of them to show that.
- **Fix:** On a night that is larger than the smallest level sample, an estimated 100 empty rows are enough too.
- **Cost:** With a few hundred such rows that click at the average rate, the empty value scores between its start and the average, as any other rare value does.
- **Test:** `tests/bugs/learning/trained-empty-keeps-average.py`, and `ManyEmptyRowsDecideWhereTheSampleCannotShowTheirFit`.
