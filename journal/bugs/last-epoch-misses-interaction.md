# The last epoch of `deep` can miss an interaction that earlier ones had found

**Open in some runs.** Found by CI, where `test_the_unit_of_the_weights_does_not_matter` ended 5.2% above the planted loss, against a bound of 4%.

**How it shows.** The night has 100,000 rows and about 20 values, and the network is small. These are ten runs each at c9d7aa36, on a busy machine, as held-out loss over the planted one.

| Program | Weights | Epochs | Runs up to 1.008 | The others |
| --- | --- | --: | --: | --- |
| 0.5.0 | 1e-14 | 3 | 10 | |
| c9d7aa36 | 1e-14 | 3 | 6 | 1.015, 1.018, 1.026, 1.046 |
| c9d7aa36 | 1 | 3 | 9 | 1.030 |
| c9d7aa36 | 1 | 1 | 8 | 1.012, 1.033 |

**Cause,** inferred from those runs. [Each epoch starts its embeddings afresh](../epochs-of-deep.md), so three epochs are no surer than one to find an interaction. Weights of 1 show it too, so the unit of the weights is not needed. That cure was meant for rare ids, which learn their labels by heart. This night has none, so it only loses, by far more than the 0.1% that a cure may cost.

**A possible fix, not tried.** Keep the embeddings where the table has very few weights for the rows that train it, so that it cannot learn them by heart. Keeping only the frequent values' embeddings, beside rare ones that restart, predicted 1.04 of the clicks in a prototype.

**Test.** The `default` case of that test is the unchanged job and bound, and may fail. Its `quick` case has a higher learning rate, and must pass, so the unit of the weights is still checked.
