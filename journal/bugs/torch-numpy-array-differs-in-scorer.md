# A PyTorch module that draws a NumPy array in its constructor passes the gate, and then serves noise

**Found by** a model acting as an independent tester, at 3b752781. The module projects eight numbers through a fixed random matrix, made by numpy.random. Nightjar seeds only PyTorch's generator, and keeps no array. So each worker and each scorer has another matrix. The job exits 0 with a good held-out loss. `nt.load` gives the same rows a far worse one, with no error.

**Cause,** as the code then was. python/nightjar/torch runs the constructor in each process, and neither seeds NumPy and `random` nor looks at attributes that are not tensors.

**Fix.** The submitter records a sketch of each attribute that holds arrays and is not kept. A worker whose own differs fails the job before its first step, with the attribute's name. Seeding NumPy was the first plan. It would have changed the arrays of released programs that seed it themselves, and so their scores.

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/torch-numpy-array-differs-in-scorer.py`.
