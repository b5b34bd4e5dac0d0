# A worker that left rows out had its nights trained twice

**Found by** a model acting as an independent tester. A custom worker dropped the rows of bots, and counted the rest. A gzipped copy of its night was trained again.

**Cause.** The master dropped the tallies unless they equalled the steps' rows.

**Fix.** It keeps what the `Feed` tallied. Where the counts differ, nothing proves the fingerprint whole, so it can refuse a night but never skips one.

**Cost.** Such a worker's repeated night exits 2, and not 0.

**Test.** `tests/bugs/trained-once/feed-that-drops-rows-trains-twice.py`.
