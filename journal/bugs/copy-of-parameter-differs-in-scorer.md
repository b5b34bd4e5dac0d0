# A plain tensor that the constructor computes from a parameter is not published, so the scorer has another

**Found by** a model acting as an independent tester, at 3b752781. A module keeps `self.start = self.bands.weight.clone()`, and NumPy drew that weight's first values. Each worker and scorer then has a `start` of its own. The job exits 0 and reports a held-out loss of 0.51 to 0.53. nt.load gives 0.59 to 0.68 on the same rows, with no error. With `.detach()` after the clone they agree.

**Cause,** as the code then was. _named_tensors (python/nightjar/torch/_tensors.py) skips each attribute that has a grad_fn, as if it followed its parameter. Only a view does. A clone, or `weight * 2`, keeps the constructor's values.

**Fix.** The submitter records a sketch of each attribute that holds arrays and is not kept. A worker whose own differs fails the job before its first step, with the attribute's name. Keeping such tensors as constants would have refused `weight_norm`, which computes one again in each call.

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/copy-of-parameter-differs-in-scorer.py`.
