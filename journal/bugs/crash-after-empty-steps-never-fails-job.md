# A worker that crashed after empty steps was restarted for ever

**Found by** a tester, which is a model.

**How it showed.** A custom worker without `--data` committed a few empty steps and raised, in attempt after attempt.

**Cause.** Without input, any saved step counted as progress.

**Fix.** An attempt's steps are no progress until it pushes or moves its cursor. The master remembers that from one report to the next, since a successor first reports its predecessor's steps. Going by the cursor alone would have missed workers that keep none. A task may never push, so a minute of empty steps is progress too.

**Test.** `tests/bugs/ailing/crash-after-empty-steps-never-fails-job.py`.

**Cost.** A worker that crashes only after over a minute of empty steps is still restarted for ever.
