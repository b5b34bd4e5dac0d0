# `deep` kept the chance of its last rows' clicks

**Found by** [our own measurements](../deep-quality.md#warm-weeks), and listed as a limit: nights of 5,000 clicks scored 0.94 to 1.08. The script's steady night of 150 clicks scored 0.62, and 0.53 after three small nights. Part of that was [Shampoo's](shampoo-halves-rare-clicks.md).

**Cause.** Input without a time of day was never calibrated, since the whole night's level is wrong under a drift. So steady nights also kept the level of their last few hundred clicks.

**Fix.** Such a job now keeps a level sample too. A shard holds it in the order of training, so `LateChange` can compare the errors of the last half, quarter and so on to a 32nd with the rest.
If none differs by 2.5 deviations, the model gets the whole night's level, weighed against its parent's. Otherwise it keeps the last rows' level, unless the shift goes the way of the change. The order of the rows is unchanged.
A parent of an earlier release counts as known to 5%. A warm night without any click is now weighed against its parent too: three small nights had lowered the level by 6%.

**Cost.** A drift that the sample cannot tell from chance is averaged away. Predicted over true clicks just after 300,000 generated rows, and the loss above the planted model's, one run each:

| Click rate of about 5% | `--level latest` | Default | About 22%, `--level latest` | Default |
| --- | --- | --- | --- | --- |
| Steady | 0.982, 0.40% | 0.998, 0.38% | 0.985, 0.28% | 0.999, 0.27% |
| The log odds rise by 0.1 | 0.973, 0.46% | 0.952, 0.50% | 0.981, 0.30% | 0.963, 0.35% |
| They fall by 0.3 | 1.017, 0.46% | 1.018, 0.48% | 1.000, 0.30% | 1.001, 0.30% |
| They jump by 0.4 for the last 5% | 0.835, 1.08% | 0.833, 1.10% | 0.947, 0.51% | 0.949, 0.50% |
| They drop by 0.15 for the last 30% | 0.979, 0.39% | 0.981, 0.38% | 0.982, 0.27% | 0.983, 0.27% |

On 400,000 rows of `generate clicks --drift 0.3`, three alternating runs of 5fde0656 lost 0.36464 to 0.36469, and now 0.36469 to 0.36499. They took 9.9 to 10.7 CPU-seconds, and now 10.8 to 11.6, on a busy machine and with all other changes since.
A warm start also scores a sample with its parent. `--level latest` spares both.

**Tests.** `tests/bugs/learning/deep-misses-calibration.py`, and `late_change_test.cc`.
