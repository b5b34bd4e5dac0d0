# A growing log discards an interrupted job

**Found by** a model acting as an independent tester. Repeating `run --code . ... | tee -a train.log` began at step 0 without a word, since the log had grown.

**Cause.** The hash of all sent files was part of the job's identity, and another job replaces an unfinished one.

**Fix.** A job that differs only in its code is the same job. If it runs or may have saved steps, the command exits 2 and names the changed files. `--keep-code` goes on with the stored code, and `--fresh` starts anew. Telling logs from programs by their names would have been a guess. A job that failed before any step is simply replaced.

**Cost.** Mending a worker whose job has saved steps now needs `--fresh`. A job with other options or files still replaces a stopped one, as the manual says: each night of a scheduler is such a job.

**Tests.** `tests/bugs/trained-once/teed-log-discards-saved-steps.py`.
