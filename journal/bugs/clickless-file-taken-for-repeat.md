# A small file without clicks was taken for a repeat

**Found by** a model acting as an independent tester. A file with a row for each slot had no click on two nights, and other pages on each. The second night was refused.

**Cause.** Without their optional columns its rows were equal, and a rarely filled column had a value on one night only. A new check took that for a file that had come again with other columns.

**Fix.** [That comparison](optional-column-hides-whole-file.md) was taken out.

**Cost.** The repeats that it found are trained twice again.

**Test.** `tests/bugs/trained-once/clickless-file-taken-for-repeat.py`, which failed before.
