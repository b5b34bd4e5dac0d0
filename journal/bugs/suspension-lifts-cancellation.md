# A suspension lifted a cancellation

**Found by** a model acting as an independent tester of 1680e894. A restored store revived a cancelled job, and a job of a higher priority suspended it. It then resumed by itself, and published.

**Cause.** [The note in `--out`](cancel-without-master-is-undone.md) barred one run. Resuming after a suspension started the next, just as the job's command would.

**Fix.** A command resumes an ended job at the next multiple of 10,000 runs, and the note bars all runs before that. No format changes.

**Cost.** None.

**Test.** `tests/bugs/store/suspension-lifts-cancellation.py`.
