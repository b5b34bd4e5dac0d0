# A bare `cancel` ended another owner's job

**Found by** earlier testing.

**Cause.** It took whichever job was running.

**Fix.** Already fixed by the work for 0.3.0: without an id it ends only the caller's own job.

**Cost.** None.

**Test.** `test_queue.py::test_a_bare_cancel_spares_another_owners_job`, which fails at 71d9c1c.
