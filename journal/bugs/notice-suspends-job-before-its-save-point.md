# A notice suspended a job before its save point

**Found by** a tester, which is a model.

**How it showed.** All machines for servers of two jobs got notice. One job was suspended after 2 s, for no gain, and lost everything.

**Cause.** The first cure suspended a job whenever some job had no machine left.

**Fix.** A suspension needs a machine that stays and that the job under notice lacks. A job that is making its last save point counts as exposed for the first half of its notice, so it is not suspended. See [the design](../notices.md).

**Test.** `tests/bugs/notices/notice-suspends-job-before-its-save-point.py`.
