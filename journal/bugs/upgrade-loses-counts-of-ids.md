# Release 0.4.0's embedding tables did not open, and it misread deltas

**Found by:** a model that acted as an independent tester, with the programs of 3b752781 and 5fde0656.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An interrupted `deep` job failed with "all copies of shard 2 are gone". | Snapshots' lines of counts got a new block type, and the old one counted as damage. | Old blocks are converted. |
| No warm start worked from a table with a `min-count` over 1: its `.state` was "damaged". | Exported counts went from 14 in a row to one. | The reader converts old blocks to what an export gives today, so a delta can build on them too. |
| The old `predict` took a delta for the whole model, and exited 0. The old `train` called every new embedding table damaged. | Both kept format version 4. | Both have version 5, which that release refuses by name. |

**Cost.** Scorers of 0.4.0 refuse every new `deep` or PyTorch model with an embedding table, also a whole one.

**Tests.** `tests/cluster/test_released.py`, on the new `tests/released/0.4.0.tar.xz`, and `DeltasTest.OnlyADeltaNeedsANewReader`.
Once, both programs also went on from one old model of 700,000 rows with `--min-count 3`, for four jobs over three days on 2 to 4 servers. They admitted the same 76,125 ids.

Old `lr` and `fm` models printed the same scores as before. Those of `deep` differ by up to 1.2e-7, since its sums are now added in another order.
