# After several weighted epochs, `deep` scores new rows too high

**Found by** the general check of new rows, which a model wrote. Three epochs over rare ids, with one unclicked row in ten kept, score 15% high.

**Cause.** The level sample is scored [without each row's own updates](deep-downsampled-night-scores-high.md). In later epochs the network learns to read a row's label from its ids, and the other rows of those ids adapt to it. The replay cannot undo that. In the script, the sample's clicks still lie 1.45 above its other rows, where new ones lie 1.01 above.
Such a model has learnt so much noise that its margins have a deviation of 3.5, and its mean prediction depends on their far tail.

**Tried.** The replay lets other rows wear a row's update away. We guessed that they also hand it back, and left the wear out. Each cell is predicted over true clicks on new rows, with the wear and then without, in one replay of 30,000 or 50,000 rows:

| Night | 2 epochs | 3 | 5 |
| --- | --: | --: | --: |
| The script's | 1.14, 1.07 | 1.16, 1.05 | 1.21, 1.10 |
| 12 columns of 1,000 ids, one in 10 kept | 1.06, 1.03 | 1.37, 1.18 | 1.59, 1.00 |
| 10 columns of rare ids, one in 8 | 0.99, 0.95 | 0.98, 0.94 | 0.97, 0.93 |
| 8 columns of Zipf ids, one in 30 | 0.99, 0.97 | 1.17, 1.00 | 1.27, 0.64 |
| No weights | 0.99, 0.99 | 0.99, 0.98 | 0.99, 0.98 |

No share of the wear suits all five, so it stays as it was. Setting the ids of one row to exactly 0, or leaving out the other rows' growth, changed nothing.

**Not built.** A second network that never sees the sample would be exact, at twice the work. The held-out rows could set the level, but they may be of another day, and the gate must judge rows that set nothing.

**Fix.** The level was only a symptom of a ruined model. [Each epoch now starts its embeddings afresh](../epochs-of-deep.md), and the level sample is drawn in the last epoch alone.

**Test.** `tests/bugs/learning/deep-weighted-epochs-score-high.py`.
