# One wrong byte in a resize's part loses all training

**Found by** a model that reviewed the code, and then shown on real processes. Storage stored one wrong byte of one part. The resized job started from the beginning, and trained 12,280 rows again.

**Cause.** The job ended, and all its replicas were deleted, on the word of the parts' makers. Nobody had read a part.

**Fix.** A backup reads each part back before the job ends. The old replicas then stay until the new job opens, and the old job goes on if the new one cannot load. [The decision](../resize-fallback.md) has the options.

**Test.** `tests/bugs/saving/spoilt-part-loses-resized-job.py`. `test_the_old_job_goes_on_if_the_resized_one_cannot_load` spoils a part after it has been read back. `simulate --weather resizes` does both, and `spec/fallback.pml` is the model.

**Cost.** The pause has one more reading of the tables, beside the three that load them. That was not timed on large tables.
