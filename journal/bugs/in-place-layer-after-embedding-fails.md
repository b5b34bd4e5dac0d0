# An in-place operation on what nt.Embedding returns fails the job, though nn.Embedding allows it

**Found by** a model acting as an independent tester, at 3b752781. The manual's module gets nn.Dropout(0.1, inplace=True) after its Flatten. Every worker crashes with "a view of a leaf Variable that requires grad is being used in an in-place operation", and the job exits 1. `x += positions`, `x *= scale`, `x[mask] = 0` and ReLU(inplace=True) are the same operation.

**Cause,** as the code then was. python/nightjar/torch/_inputs.py, Batch._gather, hands out the leaf whose .grad it reads.

**Fix.** The lookup passes through an autograd function that gives the same memory as a result, and so copies nothing.

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/in-place-layer-after-embedding-fails.py`, and `tests/cluster/test_odd_modules.py`.
