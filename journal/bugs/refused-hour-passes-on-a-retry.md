# A refused hour passed on a retry

**Found by** a model acting as a tester. An hour that had lost 45% of its clicks was published once later hours had a sixth fewer.

**Cause.** Each run judged it anew, against a series that had moved.

**Fix.** The note keeps the check that objected to the labels. While the files are unchanged and that check is not accepted, the objection stands. The retry only makes a version that `promote` can take.

**Test.** `tests/bugs/growing/refused-hour-passes-on-a-retry.py`.

**Cost.** A sound hour that was refused by chance no longer passes by itself.
