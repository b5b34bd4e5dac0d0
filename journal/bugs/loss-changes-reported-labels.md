# A loss that changes its labels in place also changes the labels by which the job reports its loss

**Found by** a model acting as an independent tester, at 3b752781. An own loss begins with `labels[labels == 0] = -1`, and is then the ordinary log loss. The model is as good as any. But the training loss that the gate judges and records is that of labels of -1.

**Cause,** as the code then was. python/nightjar/torch/_training.py, _Worker._labels, hands the loss a view of ModuleBatch::targets_, which ModuleBatch::LearnRows reads again afterwards.

**Fix.** The loss gets a copy of the labels. Weights and numbers were copies already.

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/loss-changes-reported-labels.py`.
