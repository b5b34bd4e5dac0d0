# `volume` refused the first day after a long history, and quiet hours

**Found by** the journal. Trying the fix showed that `unseen` also refused an hourly series from its first midnight on.

**Cause.** Each job counted as one night, whatever time it covered.

**Fix.** A night records its period, by the dates in its files' names and by its columns of times.
The second job of a series is measured by the first one's rows for each day. A job of a few hours that follows others within hours is measured by the same hour on earlier days, and on the first day may be a tenth of the smallest.
In such a series, ids that were steady for an hour are not presumed to stay.

**Cost.** A few added fields, and a small sample of the columns of times at submission. In these two cases `volume` refuses after training, with exit code 3.

**What remains.** If neither names nor columns tell the time, a day after a history equals a night that lost most of its rows, and needs `--accept volume` once.

**Test.** `tests/bugs/nights/gate-false-alarms.py`, and the tests of a history, of quiet hours and of midnight in `tests/cluster/test_gate_learning.py`, which were refused before.
