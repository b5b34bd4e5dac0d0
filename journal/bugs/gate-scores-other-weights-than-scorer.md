# The report and the gate score a module otherwise than nt.load does, if its eval() folds weights

**Found by** a model acting as an independent tester, at 3b752781. A LoRA layer commonly adds its update into the frozen weight in train(False), and then skips the update in `forward`. In PyTorch and in nt.load, the weights are loaded and then eval() is called, which is right. A worker loads the weights again for each piece that it scores, while the module is still in eval mode, which undoes the folding. So the reported held-out loss is that of the untrained layer: 0.60, where the published model has 0.53. The gate and --max-loss judge by that number.

**Cause,** as the code then was. python/nightjar/torch/_training.py, _Worker.score, calls load and then eval(), but never train() before the next load.

**Fix.** A worker scores with a newly made module, which it loads and then puts in eval mode through the scorer's own `Model.serve`. The previous model gets another. A worker also calls `train()` before its first step.

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/gate-scores-other-weights-than-scorer.py`, and `tests/cluster/test_odd_modules.py`.
