# A server took up a model of another label

**Found by** a model acting as an independent tester, at 71d9c1c. A model of `--label bounce` was published into a click model's folder, and a running scorer's chance of a click went from 0.04 to 0.83.

**Cause.** `CheckCanServe` compared only clicks against ratings, and LIBSVM against columns.

**Fix.** It also refuses another label, and [other `--positive` values](server-takes-up-other-positive.md). The old version stays, and the health check says why.

**Cost.** After a label's column is really renamed, servers must open the model again.

**Test.** `tests/bugs/serving/server-takes-up-other-label.py`, which fails without the fix.
