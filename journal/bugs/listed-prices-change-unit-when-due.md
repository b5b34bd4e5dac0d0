# A price of a few whole amounts changed its unit when it was due

**Found by** a model acting as a tester of the fixes, at 646f021. Prices in cents were published, three nights after two such changes had been accepted.

**Cause.** Such a column is a category, so two accepted changes taught `unseen` [a lifetime](ids-refused-every-midnight.md), as for ids. A third change after the same interval then passed.

**Tried.** Numbers [were excluded](unit-change-passes-when-due.md). Whole amounts cannot be told from numeric ids, and a limit on their count would be one more guess.

**Fix.** The excuse is deleted, with the ages that the profiles kept for it. Whoever knows that a column's ids change says so once, with [`--accept unseen:COLUMN`](../gate.md#one-column-at-a-time).

**Cost.** A series that relied on the excuse is refused at its next change, and the refusal gives the line for the job file.

**Tests.** `tests/bugs/gate/listed-prices-change-unit-when-due.py`, and `test_ids_that_change_at_even_intervals_are_refused_each_time`.
