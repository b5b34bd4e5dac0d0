# A touched file stopped all training

**Found by** a model acting as a tester. A file with a new time and the same bytes was called changed if it had a damaged line, or if the series had gained a column.

**Cause.** The file was read with the newest job's columns, and every doubt counted as a change. One changed file ended the run.

**Fix.** It is read with its own job's spec, which the list of inputs now keeps for good, and damaged lines are counted for each file. What cannot be told is said so. Neither kind of file holds up others. The seeded test then found that a touch also undid `--accept changed`, so that note now has a digest of the bytes.

**Test.** `tests/bugs/growing/touched-file-called-changed.py`, `tests/bugs/growing/touched-file-stops-hourly-jobs.py`, and `test_a_touched_file_is_known_after_its_column_has_been_dropped`.

**Cost.** The list keeps one spec for each change of the columns. `--accept changed` reads up to 4 GiB; a file beyond that needs it again after a touch.
