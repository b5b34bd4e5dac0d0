# A refused `mf` night deleted the kept ratings

**Found by** a tester (a model).

**How it showed.** One night tried `--expire-after`, and the gate refused it. The current version stayed, but its ratings were gone, and the series was never refitted again.

**Cause.** A job that wanted no ratings deleted all copies as it was submitted, before anyone knew that it would publish.

**Fix.** That rule is gone: a submission spares whatever the current version needs. `train` and `promote` remove the copies once a version that wants none is current. If the command dies first, its repeat or the next night does.

**Tests.** `tests/bugs/versions/refused-night-deletes-kept-ratings.py`. `test_refits.py` still demands that `--keep-ratings no` leaves no copy when the command ends.

**The first fix brought a leak,** which a new tester found. The latest refused version is kept for ever, and could be promoted, so its ratings outlasted `--keep-ratings no`. A current version that wants none now ends the claims of all earlier ones (`refused-night-keeps-unwanted-ratings.py`).
