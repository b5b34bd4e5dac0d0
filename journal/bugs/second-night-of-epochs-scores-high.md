# A warm start with several epochs and a penalty scored new rows a fifth too high

**Found by** a model acting as an independent tester.

**How it showed.** Over sampled non-clicks and rare ids, the first night was calibrated, and every later one was not.

**Cause.** [The replay](../level.md#the-sample-has-been-trained-on) took all of a weight's squares for tonight's rows. It so let earlier nights' rows, and their penalty, wear away what a sampled row had added, and took too little out.

**Fix.** `TonightsShares` measures how much of the other rows' squares is tonight's, from the sampled rows that share a weight. The replay and its trial weights train the rest first. Cold starts and jobs of one epoch are unchanged.

New rows' scores over the click rate, on nights 2 to 4. One in eight unclicked rows is kept, with 20 columns of rare ids. One run each, against bb927ef7:

| Job | Before | After |
| --- | --- | --- |
| 7 epochs, `--l2 3` | 1.21, 1.25, 1.28 | 1.00, 1.00, 1.00 |
| The same, with new ids each night | 1.17, 1.19, 1.19 | 1.01, 1.02, 1.00 |
| 4 epochs, `--l2 3`, 7.5 times the rows | 1.20, 1.24, 1.26 | 1.00, 1.00, 1.00 |
| `fm`, 4 epochs, `--l2 3` | 1.11, 1.13, 1.15 | 1.00, 1.00, 1.00 |
| 4 epochs | 0.97, 0.98, 0.97 | 0.99, 1.00, 1.00 |
| 4 epochs, `--l1 0.5` | 0.98, 0.98, 0.98 | 0.99, 1.00, 1.00 |

**Test.** `tests/bugs/learning/second-night-of-epochs-scores-high.py`, which failed without the fix.
