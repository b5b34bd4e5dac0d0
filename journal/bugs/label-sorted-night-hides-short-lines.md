# A night with its clicked rows first hid the clicks of short lines

- **Found by:** A model acting as a tester.
- **How it showed:** 40 short lines held half of all clicks, and the night was published.
- **Cause:** [The richest eighth of the sampled places](one-torn-line-refuses-sorted-night.md) stood for no more than the next one, which had no clicks. So the limit for each line was a tenth of the true one.
- **Fix:** That rule is undone: the whole sample is scaled alike.
- **Cost:** One torn line can again refuse a large file that is sorted by falling weight.
- **Test:** `tests/bugs/damaged-lines/label-sorted-night-hides-short-lines.py`.
