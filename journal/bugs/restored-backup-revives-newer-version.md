# A version that a backup had undone became current again

**Found by** a model acting as an independent tester. A backup was copied over a newer folder, and `report.json` was then lost. `rollback` chose the newer version.

**Cause.** The copies of `report.json` are numbered, so a restore left the newest in place. [An earlier fix](lost-report-undoes-restore.md) held only from the next command on.

**Fix.** Each swap also writes `versions/report.copy`, which a restore overwrites. If that names another model than a later numbered copy, `rollback` asks for the version. It does not choose, since a paused writer can leave the same files.

**What stays.** A backup from before this file cannot overwrite it, and a damaged one is passed over.

**Cost.** One more write in each publication.

**Test.** `tests/bugs/files/restored-backup-revives-newer-version.py`.
