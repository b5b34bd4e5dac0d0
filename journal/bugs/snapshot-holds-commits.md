# A snapshot stops all commits until it reaches the hot rows

**Found by** a model acting as an independent tester. No step was saved for 38 s, with two healthy replicas.

**Cause.** The log paused for as long as the snapshot kept many old rows, and those go only when its scan passes them.

**Fix.** The log is still written every 2 s.

**Cost.** On a slow disk the old rows can now pass a quarter of the shard's size, by one log write every 2 s.

**Tests.** `tests/bugs/replicas/snapshot-holds-commits.py`.
