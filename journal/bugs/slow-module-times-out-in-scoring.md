# A slow module is killed as hung while it scores

**Found by** a model acting as an independent tester, at 3b752781. A module that needs 0.8 ms a row trained well, in steps of 256 rows. It then scored 30,000 rows between two pulls, in 24 s, and five timeouts failed the job.

**Cause.** The library chose the lot, 32,768 rows, and the master gave it the time of the user's step. The comparison with the previous model took 8,192 rows at once, and a Python worker's `score` 16,384.

**Fix.** All three use `ScoringLots`, which starts small and grows only while a lot would take under 4 s. Lots of one step would also have worked, but each pulls the whole network.

**Cost.** A few more pulls. A C++ worker still chooses its own lots.

**Test.** `tests/bugs/hangs/slow-module-times-out-in-scoring.py`.
