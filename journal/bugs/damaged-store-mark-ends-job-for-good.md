# One flipped bit ended a job for good

**Found by** a tester, which is a model.

**How it showed.** A server's machine rebooted with one bit of its `store-mark` changed. The master took the store for a restored one, and failed the job so that it could never resume.

**Cause.** The mark was a bare message without a checksum, and one agent's mark counts as proof.

**Fix.** The mark has a checksum, and one that fails it counts as absent. A local cluster's `store-sequence` had the same flaw, and has a checksum too. We considered asking for two witnesses instead. But the marks go to the agents in turn, so often only one has the newest, and a sound mark is proof by itself.

**Test.** `tests/bugs/witnesses/damaged-store-mark-ends-job-for-good.py`. `store_mark_test.cc` flips every bit of both files.

**Cost.** An agent ignores the mark that 0.5.0 left, until the first master of this release has given it a new one. A restore in that interval shows only by epochs and ledgers.
