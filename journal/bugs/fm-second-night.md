# `fm` failed when its table grew

**Found by** earlier testing. The second night ended with an error.

**Cause.** That of [grow-one-matrix](grow-one-matrix.md), in the sparse matrices.

**Fix.** Already fixed by the work for 0.3.0: the same change. An `fm` model may now also gain linear matrices, which used to shift its factors and be refused.

**Cost.** None.

**Tests.** `src/submit/warm_start_test.cc`, and `tests/cluster/test_week.py`.
