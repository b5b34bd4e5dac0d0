# Fewer epochs for noisy ratings

## The problem

A small night of `mf` gets ten epochs. On heavy-tailed play counts the model was worse than biases alone, and even than the mean.

**Wrong guess:** we blamed the tails, and clipped large errors. But normal ratings with much noise do worse still, and clipping does nothing for them. The biases overfit as well as the factors, so no `--l2` is enough either.

RMSE after one night of 60,000 ratings by 5,000 users, one run each. *Biases* is a ridge regression.

| | Normal noise of 2 | Of 4 | Play counts |
| --- | --: | --: | --: |
| The mean | 2.211 | 4.106 | 10.09 |
| Biases | 2.115 | 4.092 | 9.18 |
| Ten epochs | 2.259 | 4.453 | 9.31 |
| Errors clipped at two deviations | 2.253 | 4.437 | 9.05 |
| An `--l2` that leaves no factors | 2.179 | 4.268 | 9.10 |
| A tenth of the learning rate | 2.121 | 4.103 | 9.32 |
| Two epochs | 2.137 | 4.177 | 9.06 |
| One epoch | 2.128 | 4.143 | 9.14 |

## Options

| Option | Verdict |
| --- | --- |
| A lower rate | A series inherits it, so one small first night would keep the factors from ever growing. |
| Fewer epochs where the biases explain little | `generate ratings` has only a fifth of its variance in its biases, and one epoch takes its RMSE from 0.549 to 0.623. |
| **A trial on an eighth of the night that is held out** | Chosen. |

The submitter trains the rest with two epochs and with the default, as a [refit](refit-of-ratings.md) does, and from the parent's weights in a warm start. Fewer epochs must lower the squared error by 0.5%. If two do, one is tried as well.

Two tests save the time on sound ratings. There is no trial if the biases explain a third of the sample's variance, as with ml-latest-small, which has 0.41. And it ends after the two epochs if those explain a third, as with `generate ratings`.

## What stays

Only nights of 8,000 to 200,000 ratings are tried, in a series of up to a million. A first night of 600,000 very heavy-tailed counts was 0.9% worse than biases alone, and its second night was better than they. Ratings that are nearly all noise still end 0.9% above their mean after one epoch. On the heaviest tails, a first night of few epochs predicted a total that was 7 to 8% low, where ten epochs were 5% high.
