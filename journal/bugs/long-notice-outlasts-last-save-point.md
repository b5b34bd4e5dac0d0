# A long notice outlasted its last save point

**Found by** a tester, which is a model.

**How it showed.** The job paused for the notice's first 28 s, and then trained on until its machines went.

**Cause.** The master did not know when a notice ends.

**Fix.** Agents report the time left, and the pause comes at the end. See [the design](../notices.md).

**Test.** `tests/bugs/notices/long-notice-outlasts-last-save-point.py`, and `Notices.ThePauseEndsWithTheNotice`.
