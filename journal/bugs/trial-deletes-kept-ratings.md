# A trial deleted the ratings that the current `mf` model kept

**Found by** a tester (a model).

**How it showed.** After two `--no-publish` trials of one night, the first was promoted. The series was never refitted again, and the tester measured an RMSE of 0.380 against 0.355 after 20 nights.

**Cause.** Each job, as it was submitted, deleted all copies but those of its own ancestors.

**Fix.** It also spares the nights of the current version and of those that await promotion, and the jobs that are under way. A job that is to publish and keeps no ratings still deletes all at once, since the user may have asked for that to be rid of personal data.

**Test.** `tests/bugs/versions/trial-deletes-kept-ratings.py`.

**A second tester** showed that this kept a rolled-back night's ratings if a refused version listed them. Those now go (`undone-ratings-stay.py`). That tester also found [a refused night that deleted all](refused-night-deletes-kept-ratings.md).

**A third tester** showed that the cure for rolled-back nights went too far. After `rollback m 1` and `rollback m 3`, version 2 still counts as rolled back, so a trial deleted its ratings although the current model holds them. The current version's nights now always stay (`undone-rollback-lets-trial-delete-ratings.py`).
