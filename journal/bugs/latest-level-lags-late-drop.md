# `deep --level latest` lags a late drop

**Found by** a model acting as an independent tester. After clicks fell by 1 in log odds for the last 10% of a night, the model scored 1.7 times their new rate, and 2.3 times after the last 3%. Release 3b752781 does the same.

**Cause,** by reading. The level is what the gradients leave, and their steps have shrunk by the night's end. `PublishedLevel` sees the change, but can shift the bias only towards the whole night's rate.

**No fix was built at first.** It needs an estimate of the last rows' own level, which is noisy, and the last two changes to that function each caused a regression.

**Fixed** by [the level table](../level-table.md). The ledger now counts clicks in 256 parts of the job, and a filter follows those. The script gives 1.04.

**Test.** `tests/bugs/learning/latest-level-lags-late-drop.py`.
