# One torn line refused a night that was sorted by weight

- **Found by:** A model acting as an independent tester.
- **How it showed:** In a million lines sorted by falling weight, the line `1,ad7,90210` counted 7,973 clicks, and `lost-clicks` refused the night.
- **Cause:** [The limit for such a line](short-line-after-words-hides-clicks.md) came from scaling up the sample, whose first place is the head of the file. It was five times too high.
- **Fix:** The richest eighth of the sampled places stand for no more than the next one does. In that file the limit is now 0.7 of the true one, and 0.9 if it is not sorted.
- **Cost:** Where a few places hold most clicks, it takes more than five lines to refuse a night. A large sorted archive is sampled only at its head, so `one-torn-line-refuses-sorted-archive.py` stays open. Not scaling such a sample would let short lines hide the clicks of any large archive, which is worse. The whole mend is for each step to count its doubtful lines, so that the gate can limit them by the true total. That changes the format of a step, and was not tried.
- **Test:** `tests/bugs/inputs/one-torn-line-refuses-sorted-night.py`.
