# A `numpy.matrix` of vectors crashed the scoring process

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** The process died of SIGSEGV.

**Cause.** A row of a matrix is a matrix again, and the reader went down into rows without a limit.

**Fix.** Subclasses are read as plain arrays. Nesting is bounded too, so a list that holds itself is refused.

**Test.** `tests/bugs/callers/numpy-matrix-crashes-python.py`, and `tests/cluster/test_containers.py`, which demands the same scores from every container.
