# BatchNorm with a small momentum, or none, is published with statistics that are far from the rows'

**Found by** a model acting as an independent tester, at 3b752781. A module has nn.BatchNorm1d(1, momentum=0.01), which is Keras's default, on prices with a mean of 100 and a deviation of 10. The job has a million rows and default options. It publishes a running mean of 95.1, where plain PyTorch has 99.8 after the same rows in as many batches. Training used each batch's own statistics, so only scoring is off: the model predicts 1.23 times the clicks, and its held-out loss is 4% higher. The job exits 0, with --eval too. With momentum=None, which PyTorch makes exact from the first batch on, one job with --step-rows 128 published 87.4, and 1.63 times the clicks.

**Cause,** as the code then was. python/nightjar/torch/_tensors.py, RunningMean.push, scales each step's change by its share of the rows in flight. The initial 0 and 1 then fade once a round trip, and not once a batch, and a job has about 300 round trips: 0.99^300 is 5%. Under momentum=None the count still rises in full, so what the first, overlapping steps get wrong hardly fades.

**Fix.** A statistic is now a row of sums, to which steps only add: see [the design](../pytorch-as-it-is.md#running-statistics). The start fades once for each batch, as in PyTorch. The script now gets 99.8 from both.

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/batch-norm-average-falls-short.py`, and `tests/cluster/test_odd_modules.py`.
