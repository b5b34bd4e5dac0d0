# Shuffled ratings and totals were trained twice

**Found by** a model acting as an independent tester. Half of a night came again in another order, and was published with a note.

**Cause.** All such rows were taken to recur by design, so 90% had to be in common.

**Fix.** Their fingerprint now also samples rows by their features alone, with 12 bits of the label and weight. Totals that come every night bring the same features with other outcomes, and a repeat does not. So 5% in common is a repeat, beyond [what the changed ones account for](few-new-ratings-hide-repeated-ones.md). Two files of one night are judged likewise.

The tester suggested measuring the series' usual recurrence. That has nothing to go by on the second night, where the bug showed. The thresholds are reasoned, and were not tried on real logs.

**What stays.** It still takes 90% where features do come back with other outcomes, where all rows have one outcome, against nights of earlier releases, and for a few held-out rows in a far larger night.

**Cost.** A second hash of each such row, and up to 128 KiB more for each night in the history. A series in which users give 5% of their ratings again, unchanged, needs `--accept overlap`.

**Test.** `tests/bugs/trained-once/shuffled-totals-trained-twice.py`, and `test_totals_that_come_again_in_another_order`.
