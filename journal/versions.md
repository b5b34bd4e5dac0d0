# Versions, and training each night once

Release 0.1.0 removed the old model as it published the new one. A bad night, or an nginx host that lost power before it had
flushed, left no model at all. Repeating the nightly command trained the night on top of itself.

## Where the list of versions lives

None of the rejected options was built. They were ruled out by the order of their writes, not by measurement.

| Option | Why not |
| --- | --- |
| A folder for each version, and a pointer to one | Readers that follow the released format expect `report.json` and `parts/`. |
| A catalogue beside `report.json` | Two swaps. A rollback that dies between them must be finished or undone by a later job, and a paused one needs a fence on both files. |
| Everything in `report.json`, refusals too | A refusal would rewrite the file that servers watch, and a refused first night has no model to put in it. |
| Only a listing of `versions/` | Removal races with a rollback to the version being removed. |

So `report.json` carries the history, and each version also has a file of its own. A rollback and the publication that drops its
target contend for the same swap. The history's generation never falls, and whatever is at or below it and not listed can never
return, so cleaning still needs no coordination. A refusal only adds its own file. Removing an old refusal and promoting it both
begin by swapping that file, which decides between them.

The versions' own files are also what survives a loss of power: the earlier ones were written a night ago. A rollback rebuilds
the history from them, though it then no longer knows which versions had been rolled back.

Readers do not fall back to an earlier version by themselves. That would answer from another model with exit code 0.

`--keep` is remembered in the folder. Otherwise one manual run without it would delete a month of versions.

nginx cannot be asked to flush, so there a publication keeps earlier versions back to one that is two minutes old. With `--keep 0`, or two quick
publications, it used to delete the only model on disk. Waiting for the flush instead would add that wait to every job. The cost is the room of one more model.

`rollback` and `promote` checked only sizes, and swapped a working model for one with three flipped bytes. They now read it all. Publishing still checks only sizes,
since it is on the critical path. A bare `promote` also used to drop the nights published since the refusal.

`versions_test.cc` intercepts `rename`, `unlink` and each HTTP request that changes something, and stops the writer before each in
turn, either for good or while a rival runs. The same tests run on nginx and SeaweedFS.

## The nights that a version holds

Each version has one history for its whole ancestry, so rollback, refusal and a start from another folder need no code of their own.
[Repeated nights](repeated-nights.md) says what it records, and what was tried before.

## The finer rules

The manual states the rules that a user needs. These complete them.

- `replay` finds that a night shares more files with an earlier one only after training it. Files that came into a folder that both name after both had run do not count, unless a file of either night has gone. Both nights then train them.
- Under `--no-publish`, a night that the model holds leaves no candidate. It exits 2 if a bare `promote` would then publish a refused version.
- Under `--accept overlap`, a column that the model has dropped stays out, unless the job that dropped it had that option too.
- Copying `versions/N.json` to `report.json` counts as a rollback to N, but checks no part.
- Each server reads its new part back, and the master checks that no file has changed since.
