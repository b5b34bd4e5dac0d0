# One killed server makes BatchNorm publish a running variance that is far too large

**Found by** a model acting as an independent tester, at 3b752781. The module normalizes a price in cents, whose variance is 1e8, and its first step is slow, as under torch.compile. The first shard's primary is killed during that step. Its successor does not know the turn that was out, so a second worker also starts from the initial variance of 1. The two changes are added as logarithms, so the variances multiply: 1e7 times 1e7. That fades by only a tenth in a round trip, and a night of 20,000 rows publishes hundreds of times the true variance. The scorer then all but ignores the price. The job exits 0. A longer night recovers, unless more steps overlap.

**Cause,** as the code then was. python/nightjar/torch/_tensors.py, RunningVariance, pushes a difference of logarithms, which is sound only while the shares of overlapping steps add up to at most 1.

**Fix.** A statistic is now a row of sums, to which steps only add: see [the design](../pytorch-as-it-is.md#running-statistics). However steps overlap, the result lies between the values that they saw.

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/killed-server-inflates-running-variance.py`, and `tests/cluster/test_odd_modules.py`.
