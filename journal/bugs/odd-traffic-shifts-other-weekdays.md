# An unusual mix of sites moved `deep`'s level on other weekdays

**Found by** a model acting as an independent tester, in [the fix for weekends' tastes](deep-nights-never-learn-what-weekends-like.md). After a Friday on which five sites had half of the traffic, all of Saturday scored 0.89 of its clicks. A late file of 400 such rows gave 0.75. No release had it.

**Cause.** A weekday's level on tonight's rows was compared with its level on the last job's. So a change of the rows counted as a gain of the embedding.

**Fix.** The parent and the new network score the same rows. No level is remembered from job to job.

**Cost.** Not measured. Fewer rows are scored than before.

**Test.** `tests/bugs/days/odd-traffic-shifts-other-weekdays.py`.
After the busy Friday, 45 series gave 0.912 to 0.978, with a mean of 0.95 and a deviation of 0.018. So one series would now and then cross the limit of 0.9, and that case takes the median of three.
Without the fix, six series gave 0.83 to 0.90 there, and 0.71 to 0.85 after the late file. We did not look for the cause of the remaining 5%.

[The level table](../level-table.md#figures) has since replaced these rules. Most of the error that remained was the luck of the script's seed.
