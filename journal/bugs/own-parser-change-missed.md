# A changed file was taken for trained after a worker without a Feed

**Found by** a model, by reasoning, as what [an earlier fix](same-size-and-time-change-missed.md) left. One row changed, the file kept its size and time, and `train` exited 0.

**Cause.** Such a worker leaves no digests of its rows, so nothing could be compared.

**Fix.** The submission of a custom worker's job stores a digest of each file's bytes, for up to 256 MiB of files. A rerun whose inodes do not prove the files untouched compares those.

**Cost.** That submission reads up to 256 MiB more, and none on S3.

**Undone.** Files beyond that limit were still known by stamps and samples. Digesting all would have one process read a whole night, which is 50 minutes for 3 TB at 1 GB/s. So the digests of bytes are gone, and [a rerun without proof exits 2](skipped-without-proof.md).

**Test.** `tests/bugs/trained-once/own-parser-change-missed.py`, which failed before.
