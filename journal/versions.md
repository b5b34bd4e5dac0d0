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
- The check `parent` refuses a warm start if another version has become current meanwhile. If `--init` is another folder, the job is refused only if `--out` rolls back the version that it had when the job began. In the same way, the first night of `--init m --out m` is refused if `m` has a model by the time that it ends.
- `--keep` counts only undamaged versions. Before it deletes a version, it reads those that stay: always until one is sound, and all of them up to 256 MiB. Of the others it checks the files' sizes.
- The version that a job starts from is kept. If the job writes to another folder and never finishes, the version is kept for a week. If the job may not write in the `--init` folder, it copies that version into `--out` instead.
- `--late-files` is for a file that came into Monday's folder between two jobs that both name that folder. `replay` cannot tell that from an inbox that has since gained the later night's own files.
- `replay` needs no option for a correction that has not been trained, or for a job that only added rows under `--accept overlap`. Files do not count as gone if they were renamed or compressed, or if their night still has as many rows as it had. If files were only shortened, `replay` says so and goes on.
- A job is skipped before training only if there is proof that its files are unchanged. The proof is their inodes, or their ETags on S3. Otherwise, as on a web server, `train` reads the files again and compares their rows. If files have a known place, size and time but there is no proof, the job exits 2.
- A custom worker's rows are compared as they are in its files. If the worker counts other rows than those, a whole repeated night exits 2, and not 0.
- With `--id`, each night keeps a sample of its ids. If a share r of the larger of two nights is in both, a sample of k ids misses that with a chance of (1 - r)^k.
- The last 7 jobs keep about 16,384 ids each, and up to 65,536 if they had many files. A smaller night keeps all its ids. The last 99 keep 8,192, and older ones 256.
- When a series starts to use `--id`, its earlier nights are still compared by their features. If that comparison refuses new nights, as it can when they are small and sorted, give one job `--id` and `--accept overlap,uncompared`. After that, only whole files of the earlier nights are recognized.
- `uncompared` refuses files that lack a column of earlier nights, even one that `--ignore` names.
- If a part that a job has just written is damaged, repeating the command removes the failed export and exports again. A job that replaces the failed one also removes it.
- After a backup is restored over a newer folder, `rollback` asks for the version, unless release 0.4.0 or earlier wrote the backup.

A job writes a whole version in these cases:

- It has `--no-delta`.
- Its parent has never been current.
- The folder has no version from before the chain to return to. So a series' second version is whole, except under `--keep 0`.
- The chain already has 23 deltas, or is twice the model's size.
- It is the first job of a date, and the model is `lr` or `fm`.
- It has another number of servers than its parent. Embedding tables can still be deltas then.
- It finds at its end that a base is damaged.
- An S3 lifecycle rule will expire a file of its parent.

Releases up to 0.2.0 recorded no rows. Releases up to 0.4.0 recorded none for a custom worker that did not count every row of a `Feed`. A series that 0.4.0 or earlier began is also refused if its first version is gone or had a parent, because that parent may be of 0.1.0.

A job without `--init` is refused too if it has the options of such an unrecorded first night, and would replace later nights. Give it `--accept uncompared` or `--fresh`.

- The folder remembers `--keep N`. A job that publishes nothing can raise N, but not lower it.
- A change of the columns, of their types or of `--weight` changes the hashes. So after such a change, `train` first reads all of its files once more, as the earlier nights were read. It does that for 100 jobs, or until one has `--accept uncompared`. After that, it recognizes only whole nights from before the change.
- If `versions/N.json` is damaged, `nightjar versions` warns. That version's parts, and the leftovers of failed jobs, are not removed.
- The next publication removes the files that a crash has left.

If the files no longer show what each night should be, `replay` exits 2. Say what happened with one of these options:

| What `replay` found | Give | It then |
| --- | --- | --- |
| A later job read the same paths as an earlier night. | `--correction JOB`, for each job that corrected an earlier night | Trains those paths once, as they are now. |
| A night with `--accept overlap` now shares more files with an earlier night than it did. | `--late-files JOB`, which names the later job, if the file did come late. | Trains the file in both nights. |
| Some of a night's files have gone, or have lost all their rows. | `--fewer-files JOB` | Trains the rest, if any. |
