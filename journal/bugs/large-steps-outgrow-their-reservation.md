# Workers with large steps took a third more memory than was reserved

**Found by** a model, as it measured the manual's figures again.

**Cause.** The reservation was fitted to an earlier release, at 358 bytes for each row of a step. We suspected the speed work, but 0.5.0 takes as much as 0.6.0. We did not look for the change that raised it.

This is the private memory in MiB of two `lr` workers, on 3 million rows of `generate clicks`, in one run each:

| `--step-rows` | 0.5.0: median, peak | 2f8793e8: median, peak | Reserved before | Now |
| --: | --- | --- | --: | --: |
| 32,768 | 36, 98 | 38, 98 | 64 | 64 |
| 131,072 | 96, 143 | 96, 142 | 79 | 99 |
| 524,288 | 286, 311 | 284, 320 | 213 | 294 |

**Fix.** A row counts as 520 bytes.

**The peak is not reserved.** With small steps it comes after training, in two of four workers of a job with two shards, and adds 60 to 75 MiB. That fits the scoring of each shard's level sample. Reserving it for every worker would cost a machine a third of its small workers.

**Test.** `tests/bugs/placement/large-steps-outgrow-their-reservation.py`.
