# A cut-off worker is kept while others run

**Found by** a model acting as an independent tester. With a large staleness, one task stood still while the rest ran on.

**Cause.** A worker's complaint counted only against an idle shard.

**Fix.** A busy shard that commits promptly is excused for 10 s, and no longer (`src/master/judgement/links.cc`).

**Cost.** The master looks through the workers' complaints three times a second in a busy job too.

**Tests.** `tests/bugs/recovery/cut-worker-kept-while-others-run.py`, `Links.AWorkerThatIsCutOffMovesThoughOthersKeepTheShardBusy`.
