# A last file of late clicks set the level of `deep`

**Found by** a model acting as a tester. The model predicted 2.75 times the true clicks.

**Cause.** Without a time of day, the level follows the job's last eighth.

**Fix.** It no longer does so if any stretch of the input lies over 1 in log odds from the whole job, by the workers' exact counts. The figure is 0.99. [The decision](../levels-weights-and-order.md#the-order-of-rows) has the first cure, which failed for other files.

**Test.** `tests/bugs/levels/late-clicks-file-ruins-deep.py`.

**Cost.** Such a job counts 128 to 256 chunks, and not 32 to 64. A real late change by over a factor of 2.7 is no longer followed.
