# The deep model's quality

The aim is held-out log loss within 0.1% of sequential PyTorch, with default settings, and within 0.2% on warm nights.

## How the figures were taken

One run each, unless more are shown. *Jobs* are whole local jobs on five shared cores. *Replays* ran the product's batches, Adam and Shampoo in one process, with one lane, float32 rows and two steps in flight. Two seeds of a replay differ by about 0.05%.

| Input | What it is | Reference |
| --- | --- | --: |
| Ads | `generate ads --seed 77`, 4 million rows. A number's effect is a smooth curve. | 0.11287 |
| Edges | A separate generator, 4 million rows, with pairs, triples and a teacher network. Each half of a number's octave has an effect of its own. Held-out labels are the true chances. | 0.13637 |
| Shift | That, in two files, with thirds of an octave. After 80% of the rows half of the ad ids change, the linear effects turn by a radian, and clicks rise by a third. | 0.13631 |
| Weeks | `generate ads --seed 31`, nights 1 to 7 of 1 million rows. The reference carries its weights and sums over, and begins Adam afresh at half its rate. | |

The defaults were chosen on these.

| Jobs with all of the changes below | Loss | Above the reference | Predicted over true clicks |
| --- | --: | --: | --: |
| Ads, 1 worker | 0.11249 | -0.34% | 1.019 |
| Ads, 24 workers | 0.11249 | -0.33% | 0.985 |
| 20 million rows, seed 78 (reference: 0.11813) | 0.11803 | -0.08% | 0.996 |
| Edges | 0.13573 | -0.47% | 1.008 |
| Shift | 0.13514 | -0.86% | 1.017 |
| Shift, 8 workers | 0.13527 | -0.76% | 1.012 |
| Shift, `fm`, by default and with 8 workers | 0.13539, 0.13558 | | 1.08 |

## Numbers

With one bucket an octave, a generator like Edges had [cost 1.8%](deep-model.md#what-mattered-for-the-loss). The first bits of a number's fraction now join its bucket, at one vector instruction. More cuts would have cost one each.

| Buckets an octave | Edges, jobs with Adam | Ads, replays | Edges, replays |
| --- | --: | --: | --: |
| 2 | 0.13654 | 0.11282, 0.11286 | |
| 4 | 0.13632 | | |
| 8 | 0.13609 | 0.11310, 0.11316 | 0.13578 |
| 8, and 0.7 of a gradient passes to the next bucket | | 0.11276 | 0.13578 |
| 0.85 | | 0.11258 | 0.13591 |
| 0.93, with the bucket's own doubled | | 0.11256 | 0.13598 |

**Wrong guess.** We chose 8 from Edges alone, and took the 0.25% that Ads then lost for a fault of the new optimizers. No setting of theirs won it back:

| Replays of Ads, from 0.11310 | Loss |
| --- | --: |
| Three times the round trips | 0.11294 |
| Weight decay in the network | 0.11302 |
| First layer starts at 0.43 or 2 times its size | 0.11305, 0.11340 |
| Embeddings at a third of the rate, or beta 5 | 0.11306, 0.11322 |
| Linear weights in a ninth of the unit | 0.11306 |
| Network at half the rate | 0.11325 |
| `--l2 1` | 0.11608 |

Fine buckets have too few rows to learn a gentle curve, and coarse ones cannot follow an edge. So **a bucket's gradient also goes to its neighbours, fading by 0.8 a bucket.** That beats every fixed width on Ads, and costs Edges under 0.1%.
It is work for each distinct bucket of a step, not for each row, and scoring does not change. A coarse row beside each fine one would have added 13 lookups to a row's 39, and was not built. Nor was interpolation.

Buckets share only within a lane. All that a span admits take the fast one, since neighbours that all step on one old error would overshoot. That is reasoned, not measured.

## Admission

| `--min-count` | 1 | 2 | 5 | 20 |
| --- | --: | --: | --: | --: |
| Ids of Ads, in millions | 11.4 | 1.7 | 0.54 | |
| Ads, jobs with Shampoo | | 0.11309 | 0.11309 | |
| Ads, jobs with Adam | 0.11310 | | 0.11346 | |
| Ads, replays | | 0.11310 | | 0.11303 |
| Edges, jobs with Adam | 0.13624 | 0.13619 | | |

Jobs with Adam differ by 0.3% anyway, so at 4 million rows no cost shows. Small jobs were not measured, and keep a count of 1. The default gains 1 for each 2 million rows of the series, up to 5.

The rates carried over to row-wise AdaGrad. On Edges, half the rate, three times the beta, or noise of 0.03 at the start each cost 0.02 to 0.08%.

### Estimating the ids

The sample has about 4,000 rows, and the deep night three million times as many. In each column, the ids seen once give the tail's share of the rows, those seen twice how fast it runs out, and those seen three times how that pace changes.
The triples are so few that a first version doubled the admitted ids of a Zipf test. Since a job may be refused by the estimate, it now takes the lower of two readings. That first version gave:

| Millions of ids that occur five times | Ads | 1.5 billion rows of ads | 12 billion |
| --- | --: | --: | --: |
| Estimated | 0.49 | 93 | 594 |
| [Counted](generator.md) | 0.54 | 134 | 1,005 |

It found half of the distinct ids of Edges. Millions of equally frequent ids hardly recur in the sample, and are underestimated by far more. A warm start assumes at least its parent's rows. [The estimate has since been fitted to the sample](bugs/even-ids-are-underestimated.md).

## Warm weeks

| Above the reference | Night 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| 0.5% clicks, replay, 8 clicks a window | -0.11% | -0.05% | +0.20% | +0.29% | +0.23% | +0.55% | +0.49% |
| 18 clicks | -0.15% | -0.41% | -0.04% | -0.29% | -0.13% | +0.01% | -0.09% |
| 41 clicks | -0.12% | -0.39% | -0.25% | -0.33% | -0.24% | -0.31% | -0.33% |
| 84 clicks, which leaves 30 trips | -0.02% | -0.20% | -0.11% | -0.17% | +0.15% | 0.00% | -0.17% |
| **Jobs, 0.5%** | -0.17% | -0.32% | -0.10% | -0.35% | -0.33% | -0.38% | -0.28% |
| **Jobs, 10%** | -0.55% | -0.38% | -0.24% | -0.12% | -0.20% | -0.12% | -0.06% |

The network takes a full step for each window, however little that holds. A rate of 0.001 halved the gap. Weight decay, a longer fade and other rates for the embeddings did not help. So **64 clicks are kept in flight,** if that leaves 64 trips.

| Predicted over true clicks | Night 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Jobs, 0.5% | 0.941 | 0.922 | 0.950 | 1.012 | 1.097 | 0.985 | 1.001 |
| Reference | 0.949 | 0.885 | 0.957 | 1.051 | 1.084 | 0.982 | 0.989 |
| Jobs, 10% | 1.021 | 0.993 | 0.966 | 0.996 | 0.982 | 0.997 | 0.983 |
| Reference | 1.027 | 0.990 | 0.969 | 1.004 | 0.972 | 0.996 | 0.980 |

**The aim of 3% is missed on five of these nights,** on which the reference misses it too. Both keep the level of the last rows, which at 0.5% rests on a few hundred clicks, and 2,000 held-out clicks add 2% of chance.

Those jobs' embeddings faded over the last 5% of the rows. With the fade below and `--expire-after 2`, the week at 0.5% gave +0.11, -0.30, -0.14, -0.31, -0.16, -0.23 and -0.09%, and calibrations of 0.94 to 1.08. Its ids peaked at 6.5 million and ended at 0.9.

## The fade

A fade over the last quarter [steadies the level](dense-tables.md), but it left jobs on Shift at 0.13598 and 0.13604, behind `fm`. One lane gave the same.

| Replays of Shift, fading over | 1/4 | 1/10 | 1/20 |
| --- | --: | --: | --: |
| The usual rate, 0.15 | 0.13625 | 0.13558 | 0.13541 |
| Rates of 0.3, 0.25 and 0.2 | 0.13600 | 0.13544 | 0.13530 |

Those higher rates cost Ads 0.1 to 0.5%. The level's chance should depend on the clicks in the fade, so **it covers 8,000 clicks,** within a twentieth and a quarter of the rows.
Holding the network's rate for the first half gained Shift about 0.2%, and cost Ads nothing. It was not tried on larger or warm jobs, and is not used.

## Order

**Wrong guess.** Jobs with Adam differed by 0.35% on Ads, and we blamed workers that read distant places of the night. With splits an eighth as long, two jobs still gave 0.11329 and, with finer buckets, 0.11297.

| Replays | 1 reader | 8, with 16 splits each | 8, with 64 |
| --- | --: | --: | --: |
| Ads | 0.11261 | 0.11256 | 0.11265 |
| Shift | 0.13540 | 0.13523 | 0.13531 |

Splits are dealt in order, and files are cut, so the readers already lie within a sixteenth of the night. The planner is unchanged.

## Shared tables and libsvm

A shared column's values are hashed with the table's seed. A list's item gives 16 bits of its hash to a tag that names its column, so all shared values are known by the other 48. Among a billion of them, about 1,800 pairs would share a row.
Shared columns count as declared categories, or one would drop leading zeros that a list keeps.

libsvm has no fields, so a row is one sum of embeddings, 64 wide. Dealing the indices to several inputs by hash was rejected, since the network would have to learn each field once for every input. Neither was measured against `fm`.
