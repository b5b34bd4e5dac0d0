# `promote` dropped a night that was published while its candidate trained

**Found by** a tester (a model).

**How it showed.** A retraining from nothing ran with `--no-publish`, and a night was published meanwhile. `promote` without a number exited 0, and the model lost that night.

**Cause.** For a candidate that did not start from the folder, the check compared version numbers, which jobs get when they end.

**Fix.** Each job records which version was current when it began, and `promote` compares that. The tester proposed to compare the jobs' starts, but that misses a night that began first and ended later, and a rollback. The first cure read the folder when the job was made, and the script still failed in some runs: a submission that is overtaken starts over, and read it again. A `--no-publish` command now reads it once, before it lists its files. Candidates of earlier releases are still compared by number.

**Test.** `tests/bugs/versions/promote-replaces-later-version-unasked.py`.
