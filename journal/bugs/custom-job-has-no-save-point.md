# A custom job has no save points by default

**Found by** the model that listed the known limits. A lost ring cost such a job all its training.

**Cause.** Save points were made only where continuations were allowed, and Nightjar cannot tell whether a custom worker may do its steps twice.

**Fix.** Making a save point repeats nothing, so custom jobs on agents now make them. The job still fails after a loss. Its user can then repeat the command with `--give-up-after`, and it goes on from the newest. A local job still makes none by default: its `--out` is usually on the disk that has its replicas.

**Test.** `tests/bugs/saving/custom-job-has-no-save-point.py`.

**Cost.** Room in `--out`, and up to 3% of the speed, as for any other job.
