# A long zstd window hid an archive's later rows from the sample

**Found by** a model, by reading.

**How it showed.** In a week of 430 MB under `zstd --long=30`, the weekend was never seen, and a price that only it had became a category.

**Cause.** Restart points lie at least two windows apart. A place over 256 MiB beyond one moved back to it.

**Fix.** The survey's pass also keeps about 512 excerpts of 64 KiB, for windows of 16 MiB or more. A far place of the survey, or of the sample of the order, reads the excerpt before it.

**Cost.** Before compression, 32 MiB in `$TMPDIR`, or 0.2% of over 16 GiB of text. Its time was not measured.

The gate's sample and the parent's [now read excerpts too](long-zstd-window-blinds-gate.md).

**Test.** `tests/bugs/samples/long-zstd-window-hides-later-rows.py`, which failed without the fix.
