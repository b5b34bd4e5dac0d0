# A shrunk fm job failed on the limit of a read

**Found by** a tester, which is a model.

**How it showed.** An `fm` job of rank 256 with steps of 20,000 rows was resized from 6 servers to 2. Every worker then crashed on the limit of 128 MiB, and the job could not be resumed.

**Cause.** Only networks ended a step before its rows outgrew one read.

**Fix.** `fm` does so too. A step that would fit even if all its ids differed is only counted, and not sampled. Refusing the resize would have needed the number of ids in a row, which lists do not fix.

**Test.** `tests/bugs/saving/shrunk-fm-job-fails.py`, and `LotRoom.OnlyALargeStepOfFactorsEndsEarly`.

**Cost.** A step whose factors come to over 64 MiB from each server is now shorter than `--step-rows`.
