# A row of many new values scored too high

- **Found by:** A model acting as an independent tester.
- **How it showed:** With 60 columns that go together, a row in which all were new scored 1.63 times the mean.
- **Cause:** [Overlaps](averages-add-up.md) under 0.003 were dropped. All 1,770 were that slight, but they added up.
- **Fix:** If the slight overlaps add up to 0.05, the largest 2,048 are kept, and scaled to that sum.
- **Cost:** Such a model is larger, and slower to score rows with several unseen values. It was not timed. Still only 256 columns are paired.
- **Test:** `tests/bugs/trained-once/slight-overlaps-add-up.py`, which gave 1.63 for 60 columns and 1.55 for 200.
