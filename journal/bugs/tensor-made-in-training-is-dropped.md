# A plain attribute that becomes a tensor in training is neither published nor refused

**Found by** a model acting as an independent tester, at 3b752781. A module centres prices by a running mean: `self.mean = 0.0` in the constructor, and `self.mean = 0.5 * self.mean + 0.5 * price.mean()` in training. From the first step it is a tensor in a plain attribute, and every step changes it. The manual says that this fails the job. The job exits 0, and the report and the gate see a sound held-out loss, since the worker still holds its mean. But nt.load has a mean of 0, and its loss on the same rows is ten times as high. With `self.mean = torch.zeros(())` the job fails, as it should.

**Cause,** as the code then was. python/nightjar/torch/_training.py, _Worker._tensor_names, lists only parameters and buffers. _tensors._named_tensors also lists plain attributes, but runs only after the constructor.

**Fix.** A worker scores with a newly made module, which it loads and then puts in eval mode through the scorer's own `Model.serve`. The previous model gets another. Also, at its steps 1, 4, 16 and so on, a worker scores some rows with and without the changes that training has made to attributes. If the scores differ, the job fails with the attribute's name. The first version made a second module for this, which took over the global through which a loss reached its module. Refusing every new tensor would have refused modules that keep their last attention or an auxiliary loss.

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/tensor-made-in-training-is-dropped.py`, and `tests/cluster/test_odd_modules.py`.
