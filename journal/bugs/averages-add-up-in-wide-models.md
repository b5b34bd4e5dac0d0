# Averages still added up in wide models, and over many crosses

- **Found by:** The journal, as a limit of [the first fix](averages-add-up.md).
- **How it showed:** Among 140 other columns, a new site scored 1.32 times the mean over known sites with three crosses, and 1.53 times with a hundred.
- **Cause:** Beyond 128 columns and crosses there were too many pairs to sum, so none was. And a hundred crosses share the effect so thinly that each pair's overlap was dropped as noise, though there are 5,000 of them.
- **Fix:** In a wide model, each scorer pairs the 256 columns whose weights vary most, and reports the pairs that correlate or have a cross. The slight overlaps among one column's crosses are added to that column's own overlaps with them, as all are unseen when it is.
- **Cost:** A wide model's level sample takes up to 32,640 more sums over its rows, and as many more numbers in the master's state. A model has up to one more overlap for each member of a cross. Neither was timed. An effect that is shared by over 256 columns is corrected only among those.
- **Test:** `tests/bugs/learning/averages-add-up-in-wide-models.py`.
