# A new matrix took its neighbour's L1

**Found by** a model acting as an independent tester. It learnt nothing.

**Cause.** Matrices beyond the parent's copied its last one's settings.

**Fix.** Settings pass only to a matrix's heir. A new table has the job's own.

**Cost.** None.

**Tests.** `tests/bugs/learning/new-matrix-inherits-penalty.py`.
