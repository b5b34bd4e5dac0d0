# A `--no-publish` job that a later night overtakes keeps no candidate (open)

**Found by** a model acting as an independent tester. The job exits 1, since the folder "holds the model of a newer job". Its command starts over, and no published night is lost.

**Cause.** A publication removes the files of every earlier generation that has no version. That is what lets [cleaning need no coordination](../model-publishing.md#the-swap).

**Not built.** Sparing the files of a running candidate would need a hold that outlives a later publication, and an end for it, since an abandoned job looks the same. Release 0.4.0 would not honour it, and could remove the parts of a candidate that had been confirmed. Exporting again under a new generation would be sound, but a job's generation is fixed in its spec and in all its files' names.

**Test.** `tests/bugs/job-control/overtaken-candidate-is-lost.py`, which is expected to fail.
