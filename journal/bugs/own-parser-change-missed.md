# A changed file was taken for trained after a worker without a Feed

**Found by** a model, by reasoning, as what [an earlier fix](same-size-and-time-change-missed.md) left. One row changed, the file kept its size and time, and `train` exited 0.

**Cause.** Such a worker leaves no digests of its rows, so nothing could be compared.

**Fix.** The submission of a custom worker's job stores a digest of each file's bytes, for up to 256 MiB of files. A rerun whose inodes do not prove the files untouched compares those.

**Cost.** That submission reads up to 256 MiB more, and none on S3.

**What remains.** Files beyond that limit, and nights of 0.2.0, are still known by stamps and samples: `tests/bugs/trained-once/large-own-parser-change-missed.py`. No request shows a change without reading the file. Digesting all would have one process read a whole night, which is 50 minutes for 3 TB at 1 GB/s. Refusing without proof would refuse every rerun on a web server, or after a `chmod`.

**Test.** `tests/bugs/trained-once/own-parser-change-missed.py`, which failed before. It now also demands that the same bytes, written anew, are skipped.
