# Several epochs of `deep` now and then end with a higher loss on a small night

**Found by** CI, where `test_the_unit_of_the_weights_does_not_matter` ended 5.2% above the planted loss, against a bound of 4%.

**How it shows.** The night has 100,000 rows and about 20 values, and the network is small. These are ten runs each at c9d7aa36, on a busy machine, as held-out loss over the planted one.

| Program | Weights | Epochs | Runs up to 1.008 | The others |
| --- | --- | --: | --: | --- |
| 0.5.0 | 1e-14 | 3 | 10 | |
| c9d7aa36 | 1e-14 | 3 | 6 | 1.015, 1.018, 1.026, 1.046 |
| c9d7aa36 | 1 | 3 | 9 | 1.030 |
| c9d7aa36 | 1 | 1 | 8 | 1.012, 1.033 |

At a learning rate of 0.006, 19 of 20 runs with weights of 1e-14 and three epochs ended at most at 1.006, and one at 1.017.

**Cause.** [Each epoch started its embeddings from zeros](../epochs-of-deep.md), so the last one had to find an interaction again, and could miss it as a single epoch does. Other values of `--seed` show it more often than repeated runs do: 8 of 60 ended over 1.02, and the worst at 1.065.

**Fix.** A frequent id [keeps a trace of its values](../epochs-of-deep.md#a-trace-of-the-frequent-ids). The worst of those 60 seeds now ends at 1.010. Keeping them whole was tried first, and brought back the harm of epochs.

**Tests.** That test is again as it was in release 0.5.0. `OnlyAFrequentIdKeepsATraceOfItsEarlierEpoch` has the table's rule.
