# A paused MOVE left a folder without a model

**Problem.** WebDAV lets a server find a MOVE's source, delete its destination and then rename. If it pauses after the first step while a rollback removes the draft, it deletes `report.json` and renames nothing. [The probe](late-move-deletes-report.md) cannot provoke that pause. Nothing could be scored or trained until a second `rollback`.

**Fix.** That second rollback needed nothing from the user, since `versions/` has a copy of `report.json`. There are three parts.

- A master, a new job and a withdrawal write the file again, by an ordinary swap that fails if another writer came first.
- Readers use the same version without writing, in case the master has died.
- `rollback` and `promote` fail until their copy is written. Otherwise the older copy would silently undo them. Their message names the version, because a bare repeat of `rollback` would go back twice. A job needs no such rule: its version is newer than the last copy, and so comes first.

**Not done.** On a path or on S3, only a person or a rule can remove `report.json`, so that stays an error. Treating the copy as current inside `ModelFolder::Read` would have been shorter, but a user who then ran `rollback` to restore the file would have gone one version too far.

**Tests.** `paused-move-deletes-report.py`, `lost-move-stops-readers-and-jobs.py` and `rollback-succeeds-without-copy.py` in `tests/bugs/remote-storage`. All failed before.
