# A change of columns under 0.4.0 was forgotten

**Found by** a model acting as an independent tester of 7ad96384. Release 0.4.0 had added a column. Once the series had moved to another `--out`, or the earlier version was gone, half of that version's night was trained again.

**Cause.** [The old spec](old-column-change-trains-twice.md) was looked up in the version each time, and a missing one ended the comparison in silence.

**Fix.** The first job that finds the spec stores it in the history. If it is gone, or the files do not suit it, `uncompared` refuses the night.

**Cost.** The first night after the upgrade may need `--accept uncompared`, if the columns changed within the last 8 jobs.

**Test.** `tests/bugs/trained-once/old-column-change-is-forgotten.py`. Its fixture, `tests/released/0.4.0-columns.tar.xz`, is the folder that 3b752781 left after the script's command on those two nights, with `--servers 2`.
