# A changed file with its old size and time was taken for trained

**Found by** the journal, as the limit of sampling three blocks of a file. One row changed, and `train` exited 0 without a word of it.

**Cause.** The decision to skip a job rested on places, sizes, times and a few blocks.

**Fix.** A job is skipped only on proof. For local files that is a digest of their inodes and those inodes' times of change, which no program can set. On S3 it is the ETag.
Otherwise `train` reads the files and compares their rows with the digests that training stored. A difference exits 2 and names the file. A repeat of a cluster's finished job is checked likewise.

**Cost.** A rerun reads the night once if it is on a web server, if its inodes have changed, as by `chmod`, or if it names only some of the files. With other labels, such a rerun exits 2 and not 0. With other columns or types, [nothing is compared](untouched-file-said-changed.md).
A night without a fingerprint, from 0.2.0 or a worker without a `Feed`, is still known by stamps.

**Test.** `tests/bugs/trained-once/same-size-and-time-change-missed.py`, and `test_a_change_that_keeps_size_and_time` in `tests/cluster/test_known_nights.py`. All its three cases exited 0 before.
