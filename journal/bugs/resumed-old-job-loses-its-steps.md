# A resumed job of release 0.2.0 was refused, and lost its steps

**How it showed.** A warm start on over 1,000 files, which that release left unfinished, trained to its end. It was then refused as `uncompared`, and its files were removed.

**Cause.** The comparison of files that 0.2.0 left to its master no longer exists. The objection was made among the checks for repeats, whose verdict makes no version.

**Fix.** The gate's last round makes the objection, so the model is kept as a refused version, and `promote` takes it.

**The other way** was to refuse the command before it resumes, and to pass `--accept` on to the stored job. But agents resume a job without any command, and that job would still have lost its steps.

**Test.** `tests/cluster/test_old_nights.py`.
