# The base of the second bug round

**Problem.** Elastic jobs, shared clusters, `serve`, deltas and export were finished after 3b752781, but CI refused them twice, each time for one unsteady test. They came back as one commit, 5fde0656. Figures in the manual and the journal that name a commit which this repository lacks, such as 3fc37628 or 2212b36d, were measured on the way to it.

**Taking stock.** Models acting as testers had written 126 scripts against 3b752781. On 5fde0656, in one run each:

| Result | Scripts |
| --- | --- |
| Showed their bug | 113 |
| Held | 7. Four were mended by 5fde0656. One needs a processor with bfloat16, and one a slow machine. `clickless-sample-inflates-new-values` was mended later. |
| Could not judge | 6. Three named the rig's earlier subnet, and three needed a build of 0.3.0. |

A script whose verdict depends on timing is marked as open in some runs. That was decided by reading, for 19 of them.

**The new work had bugs of its own.** Three testers, all models, found 19 in an hour: see [elastic jobs](audit-of-elastic-jobs.md), [serving](testing-of-serving.md) and [the core](audit-of-the-core.md). The worst: it could not open what 3b752781 had stored for `deep`, and 3b752781 scored a delta as a whole model. A range of workers is no longer the default, since it can still overfill a machine's memory. Nothing else was taken out.

**Fixes again made bugs.** Four further testers tried the fixes and found 14 more, of which four were regressions. So a fix without its tester should be taken as unproven. These have had none: the days in fffeaf70, the calibration of `deep` without hours in 875d9545, the fixes of shared clusters in 8b485cc4 and c7e9199e, and the second fixes in 7ad96384 and 81dfb290.

**Tests that a second reader found weaker, and that still are.**

- `packing-changes-the-model`, itself new, allows 17% on an hour where it first allowed 12%. Its histories are for `lr` alone, since `fm` and `deep` have the open bug `week-in-order-teaches-wrong-hours`.
- `test_every_reader_scores_a_chain` no longer sees parts removed. The week in `test_versions.py` sees versions removed.
- `upgrade-steps-run-night-twice` uses Ctrl-C in place of an upgrade, and `expiring-mf-keeps-format-3` checks only the number, since CI has no old program.
- `first-step-silences-large-dense-server` is skipped with under 55 GB of free disk.

**What the fixes cost a calm job.** `train --format criteo` on 2 million rows of `generate ads`, on 32 idle EPYC cores. Three runs of each commit, in turn: the median and range, in seconds.

| | 5fde0656 | e75ae163 |
| --- | --- | --- |
| `lr`, plain files | 1.38 (1.37 to 1.57) | 1.41 (1.32 to 1.47) |
| `lr`, one gzip | 3.97 (3.60 to 4.33) | 5.12 (4.66 to 5.56) |
| `deep`, plain files | 10.3 (9.6 to 10.5) | 9.2 (9.0 to 9.4) |

One archive takes 29% longer, since it is now sampled throughout. [Recovery](ending-a-server.md#the-cost) takes up to half a second longer. The slowest of 8,000 simulated recoveries takes 26.7 s.
