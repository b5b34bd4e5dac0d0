# A job resumed by a later release trains some rows on some shards only

**Found by** a model acting as an independent tester. A 0.1.0 job had half-saved steps over lines that it skipped and later releases read. After the resume its counts were 24 to 69 too high.

**Cause.** A redone step was compared only by its cursor and ticks.

**Fix.** It must also have as many damaged records as before, and in a built-in trainer as many rows. Otherwise it is not sent, and the job is refused with exit 2. Keeping each release's rules for damage was not tried: the check holds for every later change of a reader too.

**Cost.** Such a job must start over. One whose half-saved steps read as before resumes, and reads the rest of its input by the new rules.

**Tests.** `tests/bugs/exactly-once/upgrade-resume-splits-rows.py`, which now also works without the program of 0.1.0, and `SessionTest.ARedoThatFindsOtherRowsFailsTheJobAndIsNotSent`.
