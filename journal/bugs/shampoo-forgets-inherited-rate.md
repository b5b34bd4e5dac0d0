# A change between Adam and Shampoo dropped the inherited learning rate

**Found by** a model acting as an independent tester.

**How it showed.** A series had `--learning-rate 0.05`. The night that changed a matrix to `shampoo` trained at 0.001, without a word.

**Cause.** A warm start kept no setting of a matrix whose rule differed, though these two rules may start from each other. `--optimizer` of `deep` and of PyTorch jobs took the same path.

**Fix.** The settings pass between the two. A network has a default rate for each rule, so one that had its old rule's default gets the new rule's.

**Cost.** A model does not record whether its rate was named. A network whose named rate equals the default is treated as if it had none.

**Tests.** `tests/bugs/modules/shampoo-forgets-inherited-rate.py`, which failed without the fix, and `WarmStartTest.ANetworksNewOptimizerKeepsOnlyAChosenRate`.
