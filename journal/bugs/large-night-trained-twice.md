# A large night in another order was trained twice

**Found by** the journal of 0.2.0. Over 256 MiB, shuffled overlap, a corrected copy and held-out rows among the training rows all passed.

**Cause.** Such a night was known only by samples that `train` took from its files.

**Fix.** Already fixed by the work for 0.3.0: [workers fingerprint every row that they train](../repeated-nights.md), whatever the night's size. That page lists which small parts are still missed.

**Cost.** A rewritten night is recognized after training, not before.

**Test.** `tests/bugs/trained-once/large-night-trained-twice.py`, which fails at 71d9c1c. `tests/cluster/test_repeated_rows.py` has overlaps, copies and held-out rows, which now take the same path at any size.
