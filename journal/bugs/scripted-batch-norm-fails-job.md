# A BatchNorm inside a part that torch.jit.script has compiled fails the job

**Found by** a model acting as an independent tester, at 3b752781. The module's tower is torch.jit.script(nn.Sequential(nn.BatchNorm1d(1), nn.Linear(1, 1))). The job fails at its first step: "the module changed 'tower.0.num_batches_tracked' in training. Only the running statistics of BatchNorm and InstanceNorm can be merged". It is one of those. A scripted tower without BatchNorm trains.

**Cause,** as the code then was. python/nightjar/torch/_tensors.py, find_tensors, asks isinstance(owner, _NormBase), and a scripted layer is a RecursiveScriptModule. _Worker._norms in _training.py has the same test.

**Fix.** A scripted layer is known by its `original_name`. A traced one has no momentum, and is still refused by name.

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/scripted-batch-norm-fails-job.py`, and `tests/cluster/test_odd_modules.py`.
