# A frozen weight that shares its memory with a trained one is silently untied, and stays noise

**Found by** a model acting as an independent tester, at 3b752781. A module reads one small table twice, once without a gradient, through nn.Embedding.from_pretrained(self.bands.weight, freeze=True). In PyTorch the two share their memory, so the frozen one follows every update. Under Nightjar it keeps the constructor's noise, in training and in the scorer. The job exits 0 with no note. The same view in a plain attribute does follow. If both are trained, as in `decoder.weight = nn.Parameter(encoder.weight.t())`, the job instead fails with the untrue "the module changed its parameter 'encoder.weight'".

**Cause,** as the code then was. python/nightjar/torch/_tensors.py, _named_tensors, looks for shared storage only among plain attributes. The frozen parameter becomes a Constant, and Constant.load gives it new memory.

**Fix.** Tensors of one storage are compared element by element. A constant within a parameter follows it. A parameter within another adds its gradient to that one's. Disjoint slices stay apart, and a partial overlap is refused with both names. A released model still loads with the untied values that it was trained with.

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/frozen-view-of-parameter-is-untied.py`, and `tests/cluster/test_odd_modules.py`.
