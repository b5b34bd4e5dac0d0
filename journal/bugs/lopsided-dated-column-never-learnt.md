# A column of dated names was never learnt

- **Found by:** A model acting as a tester.
- **How it showed:** `rank-2026-08-17` filled 97% of the rows, and `rank-2026-05-11` the rest. Their effect of 0.8 was learnt as 0.00.
- **Cause:** A column whose values held one or two dates was taken for a batch's name and switched off, lest it take a part of the bias that the next day lacks. Three earlier fixes had each added an exception.
- **Fix:** The guess is deleted, and the effect is 0.91. Its reason had gone, since an [unseen value](../unseen-values.md) now scores as its column's average. Counters are still switched off.
- **Cost:** None was seen. With eight dated batches and a dated run's name in each of six nights of 40,000 rows, the next day's calibration was 0.98 to 1.01 for `lr` (0.98 to 1.02 with the guess), and 0.98 to 1.03 for `fm` (0.98 to 1.01). No night was refused.
- **Test:** `tests/bugs/columns/lopsided-dated-column-never-learnt.py`, and `ADateInItsValuesSwitchesNoColumnOff`.
