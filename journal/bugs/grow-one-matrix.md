# Doubling one matrix scrambled the others

**Found by** a model acting as an independent tester. A matrix that did not grow got 273,268 of another shard's weights.

**Cause.** Growth made a shard read other shards' parts, and their rows of a matrix that had not grown were taken unfiltered.

**Fix.** Already fixed by the work for 0.3.0: a part is taken whole only if all of its rows are the shard's.

**Cost.** None.

**Tests.** `tests/bugs/learning/grow-one-matrix.py`, and `src/submit/warm_start_test.cc`.
