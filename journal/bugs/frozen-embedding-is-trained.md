# A tower that is frozen with requires_grad_(False) goes on changing, if it has an nt.Embedding

**Found by** a model acting as an independent tester, at 3b752781. A module freezes its table for the second night, as in PyTorch: `self.site.requires_grad_(False)`. That is how one keeps the vectors that a search index already holds. The call does nothing and says nothing. The night exits 0, and the published vectors have moved. An nn.Embedding would have kept them.

**Cause,** as the code then was. python/nightjar/torch/_inputs.py. Table has no parameters for requires_grad_ to reach, and Batch._gather gives every lookup a gradient.

**Fix.** A table has one small parameter, `handle`, which `requires_grad_` and loops over `parameters()` reach. It is not stored, and not in `state_dict()`. An empty one would have made `p.mean()` NaN in users' penalties. A frozen table is never pushed, so it admits no id, and its rows do not age.

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/frozen-embedding-is-trained.py`, and `tests/cluster/test_odd_modules.py`.
