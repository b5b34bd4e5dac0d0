# A new night that was sorted by its columns was refused as already trained

**Found by** a model acting as an independent tester, with nights of 20,000 rows over 200 pairs of site and ad. It was also seen with one row for each user and 0.05% clicks.

**Cause.** The test for overlap takes runs of 16 rows to recur independently. In sorted rows, each run across the border of two groups comes once in every night.
Only clicks tell such nights apart, and a sample of all rows had too few of them.

**Fix.** A run in which equal rows come together, and only together, is no longer sampled. Runs around a single click remain, so a corrected sorted night is still found.
A night with under about 1.5% clicks also lists some 256 of its clicked rows. Rows in common are no repeat if far too few of those are in common too.

**Cost.** Up to 8 KiB for each of the latest 100 nights, and one more store for each row read. Rows of a few kinds that are sorted by their label too are known only as whole files or nights.

**Test.** `tests/bugs/jobs/sorted-night-taken-for-repeat.py`, and in `tests/cluster/test_known_nights.py` the sorted nights and the row for each user, which exited 2 before.
