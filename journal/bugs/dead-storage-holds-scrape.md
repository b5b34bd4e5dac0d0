# `nightjar metrics` answered no scrape for a minute after storage died

**Found by** a model that tested the fixes. Scrapes timed out, and did not say that the model was unreadable.

**Cause.** That of [dead-storage-holds-scorer](dead-storage-holds-scorer.md).

**Fix.** The same.

**Cost.** None.

**Test.** `tests/bugs/serving/dead-storage-holds-scrape.py`, which fails without the fix.
