# A resuming job lost its disks to a notice

**Found by** a tester, which is a model.

**How it showed.** New machines made room for a suspended job just as its old ones got notice. Nobody copied its files.

**Cause.** A job that gathers its agents has no master, and its agents hand nothing over.

**Fix.** The scheduler resumes no job whose files are under notice, and takes one that gathers for crowded out. See [the design](../notices.md).

**Test.** `tests/bugs/notices/resuming-job-loses-disks-with-notice.py`.
