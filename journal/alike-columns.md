# Columns that say the same

The default rate, 0.5 / √features, lets a row's independent features move its margin by about 0.5 in a window. If m columns say the same, they move it by m times the rate: 14 with 2,000 such columns.
The loss during training then swung from 0.7 to 2.4 of a constant's, and the held-out loss was up to 10% too high.

The data below has one hidden kind of 8, which each alike column shows in 80% of the rows. *Mixed* adds six independent columns of 20 values that matter as much. Figures are held-out losses of single runs on three cores.

## Options

| 200 alike columns | Alone, 8,000 rows | Alone, 80,000 | Mixed, 8,000 | Mixed, 80,000 | Mixed, 800,000 |
| --- | --: | --: | --: | --: | --: |
| The default rate, 0.035 | 0.2515 | 0.2492 | 0.5460 | 0.4704 | 0.4510 |
| A rate of 0.015 | 0.2448 | 0.2447 | 0.5445 | 0.4938 | 0.4741 |
| A rate of 0.007, or 1 / m | 0.2439 | 0.2434 | 0.5540 | 0.5218 | 0.5068 |
| **A larger beta for the alike columns** | 0.2433 | 0.2451 | 0.5085 | 0.4654 | 0.4504 |

We first meant to lower the rate by the measured m. It cures the pure case, but costs mixed input 12%, since the independent columns are then hardly learnt. So the cure must be by column.

The servers know one rate for a matrix. A matrix of their own for the alike columns would show in `--matrices`, and take a share of every list's items. A scale on their values would change the model's format, and be fixed for a series.
Neither was built. But a gradient times c makes AdaGrad's step `G / (beta / c + √Z / rate)`: a beta for each column, with no change to servers or models, and one that may differ each night.
It also fades by itself as Z grows, and so does the harm: at 800,000 rows the pure case scored 0.2432 to 0.2455 before and 0.2430 to 0.2447 after, in four runs each.

| Before, after | Alone, 8,000 rows | Alone, 80,000 | Mixed, 8,000 | Mixed, 80,000 |
| --- | --: | --: | --: | --: |
| 20 alike columns | 0.2517, 0.2491 | 0.2494, 0.2490 | 0.4811, 0.4789 | 0.4582, 0.4580 |
| 2,000 | 0.2464, 0.2406 | 0.2453, 0.2401 | 0.5986, 0.5519 | 0.5243, 0.5141 |
| 200, `fm` | 0.2498, 0.2439 | | | |

## Measuring m

A power iteration on the planner's sample finds the signs with which a full step moves the margins most. A column's m is the covariance of its move with the whole row's, on the half of the sample that did not choose the signs.
It needs no labels, so rare clicks do not blur it.

| Input | m² / features, at most |
| --- | --: |
| Generated clicks, also with twelve crosses | 0.0 |
| The same with `--correlation 0.9` | 2.4 |
| Avazu's sample, Criteo's | 2.0, 1.9 |
| 20, 200 and 2,000 alike columns | 7, 80, 750 |

Beta is 10 times that figure. The tables above were measured so, with any figure over 1 counting. That cost Avazu's sample 0.2% (0.4089 to 0.4099, two runs each), and gained Criteo's 0.1%.
So now only what exceeds 4 is added, where a full step moves a margin by over 1. The first three rows then train exactly as before: Avazu scores 0.4089 and 0.4091, and 2 million correlated rows 0.3885 against 0.3887.

## List items and `libsvm` features

Written as `libsvm` features or as a list's items, the same rows were still up to 15% above the planted loss of 0.2420, with exit code 0. Such entries have no column to average over, so each is measured by itself:
its m is the slope of the row's whole move on its value, and the square that chance gives to a rare one is taken off. The job carries the crowded ones, at 12 bytes each, and the published model does not.
One figure for all entries was not built, since like a lower rate it would slow the independent ones.

| `lr`, 8,000 rows, one run | Before | After |
| --- | --: | --: |
| 200 alike `libsvm` features; as list items | 0.2500; 0.2556 | 0.2431; 0.2442 |
| 2,000 | 0.2791; 0.2656 | 0.2427; 0.2451 |
| 2,000, `fm` | 0.2698; 0.2739 | 0.2427; 0.2448 |
| 200 beside six independent features and an id | 0.5366; 0.5334 | 0.5190; 0.5138 |
| The same as `libsvm`, 80,000 rows | 0.4788 | 0.4716 |
| 500 alike real values, planted 0.4643 | 0.4849 | 0.4646 |
| Avazu's sample as `libsvm`, Criteo's, a9a | 0.4083, 0.4919, 0.3237 | 0.4083, 0.4920, 0.3237 |

We first used the entries' figures whenever a full step of all of them moved a margin by over 1. That cost Avazu 0.3% (0.4094), since single figures are noisier than a column's mean.
Now they are used only if the mean entry is crowded by the columns' rule, which changed the alike rows' losses by no more than 0.5%.

## Left

A matrix with L1 or L2 is not scaled, since its penalty would grow by the same factor. On 8,000 rows, 200 alike columns score 0.2441 without a penalty, 0.2490 with `--l1 1` and 0.2468 with `--l2 1`; 2,000 alike `libsvm` features score 0.2427, 0.2571 and 0.3033.
Entries are not corrected while the alike ones are a small part of a row, nor if rows are so long that the sample has no more than 32.
