# A `deep` job with many ids trains to the end, and never finishes

**Found by** a model acting as an independent tester, at 3b752781. On libsvm rows of 64 hashed features, the worker crashed while it scored held-out rows: "a read may take 128 MiB from each server". Every resumption did the same.

**Cause.** The trainer pulled all ids of 32,768 rows at once, at 260 bytes each.

**Fix.** `ScoringLots` starts a network's scoring at 1,024 rows at most, and grows it only while a lot's embeddings stay under 128 MiB. That is a forecast from the lot before, and rows may change.
So `Trader::PullInPieces` also cuts any pull for scoring into pieces of 64 MiB, for every model. The weights no longer change by then, so the pieces agree.

**Cost.** Two or three more pulls for each worker that scores. `lr`, `fm` and `mf` keep their lots, since `AddColumnSums` counts a value as new by its occurrences in one lot.

**Tests.** `tests/bugs/waits/deep-many-ids-never-finish.py`, and `ScoringLots.GrowOnlyWhileTheyAreQuickAndLight`.
