# `forget` shifted the level of the next small job

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** After a bot with 5% of the rows was forgotten, a job of 300 rows put all other users 32% too high.

**Cause.** The bot's rows in the level table's probe were replaced, and the next job took the change of the probe's level for the model's own.

**Fix.** The probe keeps the margins that the latest job gave its rows, and `forget` adds the change of their level to `drift`. Scoring in `forget` would not cover a PyTorch module, so it is only the fallback for older tables. The margins cost 2 KB for each output. The ratio is now 1.015 before the small job and 1.013 after it.

**Test.** `tests/bugs/forgetting/forget-shifts-the-level.py`.
