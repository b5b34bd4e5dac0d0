# Rows sorted by label were not mixed

**Found by** the journal. A large archive, or very many files, were trained in their order.

**Cause.** The survey saw only the start of an archive. In files of a few rows, its 32 places held too few rows to show an order.

**Fix.** The work for 0.3.0 had fixed archives. Tiny files still lost 5.9%, and are now sampled at 512 places.

**Cost.** Up to 480 more reads of tiny files.

**Tests.** `tests/bugs/learning/sorted-labels-unmixed.py`.
