# A `forward` that ends in `squeeze()` failed on a lone row

**Found by** a model acting as an independent tester.

**How it showed.** A night of 8,193 rows failed with "forward must return log odds of shape (1,)". So did scoring one row.

**Cause.** `squeeze()` also drops the rows' dimension if it is 1, and the check of shapes refused that. A user cannot drop a short last batch, as in PyTorch.

**Fix.** The wanted shape is also taken without its ones.

**Cost.** None.

**Test.** `tests/bugs/modules/squeeze-fails-on-lone-row.py`, which failed without the fix.
