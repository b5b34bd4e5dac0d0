# A file that lacked a column was trained twice

**Found by** a model acting as an independent tester of 7ad96384. One of two files was last night's export without one column. `count` trained it again, with exit code 0.

**Cause.** The other file had the column, so the spec counted as unchanged, though that file's rows got other hashes. The check `columns` objects to such a night, but does not judge `count`.

**Fix.** A hashed column that any file lacks is a change, so [`uncompared` refuses the night](dropped-column-hides-overlap.md).

**Cost.** Such a night of `count` needs `--accept uncompared` once.

**Test.** `tests/bugs/trained-once/file-without-column-trained-twice.py`.
