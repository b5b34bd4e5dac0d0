# One late export let a night with 13% of its rows pass

**Found by** a model acting as an independent tester. Two daily files were exported two hours apart, and the series then counted as hourly.

**Cause.** `volume` guessed the time that a job covers from dates in names and columns, and lowered its limit to match. Such a date may as well be that of an export, or of a user's signing up.

**Fix.** The guess is gone, and each job counts as a night. Each way in which it failed needed a rule of its own, and a wrong guess publishes a bad night.

**Cost.** The day after a history and quiet hours need `--accept volume` again, and ids that last a day may need `unseen` in an hourly series: `tests/bugs/gate/gate-false-alarms.py`.

**Test.** `tests/bugs/gate/late-export-loosens-volume.py`, which failed before.
