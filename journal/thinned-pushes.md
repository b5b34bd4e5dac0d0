# Thinned pushes

With 3% clicks, most of a step's keys belong to one unclicked row and carry a gradient of about 0.03. Each is sent, merged, logged and applied three times, and then takes room in the model.
Rounding such a sum at random, to 0 or to a *least push*, keeps its mean.

## How large a least push

A prototype used 0.25, and lost 0.01% on `generate`'s data. But there a rare value's weight deviates by only 0.2, so little is learnt from it either way.
`bench/thinning.py` plants 0.7, in six columns of ids of which two have no common value at all. Ten million rows, 16 workers, in `replay`, so each pair has the same rows in the same order.
Held-out loss, and keys pushed, against no thinning:

| Least push | `generate`, long tail, 3.4% clicks | Strong ids | Strong ids, rare clicks |
| --: | --: | --: | --: |
| 0.06 | -0.001%, -47% | +0.000%, -3% | +0.013%, -41% |
| **0.1** | +0.004%, -60% | +0.003%, -8% | +0.039%, -59% |
| 0.125 | +0.010%, -65% | +0.009%, -12% | +0.059%, -65% |
| 0.25 | +0.030%, -77% | +0.087%, -33% | +0.147%, -79% |

So 0.25 breaks the budget of 0.05% threefold, and 0.1 keeps three quarters of its gain. Where clicks are rare, thinning adds about that share to a rare key's variance, whatever the job's size.
With `--learning-rate 0.4` the worst case loses 0.028%. With beta 3 as well, which no option sets, it loses 0.083%.

We guessed that the harm lay in keys that recur, and could be spared by thinning only those whose pulled weight is 0. It gained nothing. With strong ids and rare clicks:

| Least push at a weight of 0, and elsewhere | Loss | Keys |
| --- | --: | --: |
| 0.25, none | +0.043% | -28% |
| 0.18, 0.06 | +0.031% | -51% |
| 0.25, 0.06 | +0.050% | -55% |

Real jobs of 12 million generated rows and 6 workers, one run each. Loss is against 0.2.0, which has no closing sample here:

| Data | Not thinned | Thinned | Weights in use |
| --- | --: | --: | --: |
| Long tail, 3.4% clicks | +0.022% | +0.033% | -39% |
| 0.5% clicks | +0.079% | +0.092% | -83% |

Most of that was the closing sample, which has gone. With it and the rule below, three alternating runs at 0.5% clicks score 0.029026 to 0.029028, and 0.2.0 0.029029 to 0.029030.

[What the servers gain](server-cost.md) was measured by itself.

## The rule

The least push is 0.6 times the root of the sampled click rate, and at most 0.1. At 0.5% clicks, `replay` loses 0.016% with 0.1 and nothing with 0.05, and drops 87% and 80% of the keys.
With strong ids and rare clicks, 0.08 loses 0.025% where 0.1 loses 0.038%.

Input of 10 million rows or more is thinned; below that the servers hardly matter. The size scales with the mean row weight and the median value, where those are below 1, so a change of unit changes nothing.
L1 and L2 are defined on true gradients and on windows that touch a key, so a matrix with either is left alone.

A redone step pulls other weights and pushes other gradients in any case. Each key lives on one shard, which applies one version, so thinning adds nothing to prove.

## On the wire

| Option | Bytes for each pulled key, if 40% remain |
| --- | --: |
| Send the zeros; the primary drops them when it sums | 2 |
| Route the remaining keys afresh | 1.6, and the regions' counts again |
| **Name the pull's keys, with a mask** | 0.93 |

Only the first and last were built. The mask is made as the step is sent, so the worker's own copy stays whole for sending again after a failure.
The primary picks the remaining keys out once, and its checks, merging and log never see the others.

## The finer rules

The manual states the rules that a user needs. These complete them.

In a warm start, an existing weight that a row has used always gets a push, so that it does not expire. If you turn expiry off with `--expire-after 255`, that traffic is saved too.
