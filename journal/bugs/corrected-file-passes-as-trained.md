# A corrected file passed as trained

**Found by** a model acting as a tester. A file with mended conversions, and one that kept its size and time, gave exit code 0. An ordinary job took the first for a repeat too, as we then found.

**Cause.** A file's digest had only the first label. A file of known size and time was never read.

**Fix.** Workers also tally a digest of further labels, raw numbers and dates. Each local file's inode is recorded, and a file is read again if that has changed.

**Test.** `tests/bugs/growing/mended-conversions-pass-as-unchanged.py`, `tests/bugs/growing/mended-file-of-same-size-and-time-is-missed.py`, and `test_parquet_with_a_further_label`.

**Cost.** Up to about 16 more bytes a file in the list of inputs, and one more hash for each row that has such details. After `chmod` or a backup by hard links, one run reads the files again.
