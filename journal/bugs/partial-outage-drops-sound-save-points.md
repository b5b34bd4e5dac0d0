# A partial outage dropped sound save points

**Found by** a tester, which is a model, by reading. We then wrote the test, and saw it fail.

**How it showed.** Reads of all parts gave EIO for a minute, while small files could be read. The continuation dropped the newest save point, and the next began to do the same with the other.

**Cause.** 20 s of failures beside one readable file counted as a bad block.

**Fix.** Those 20 s count only while the same file of an older save point can be read. Otherwise the wait is five minutes.

**Test.** `tests/bugs/saving/partial-outage-drops-sound-save-points.py`.

**Cost.** A true bad block in a job's only save point stops the job for longer. A server reads a damaged part twice, so that is about ten minutes. A partial outage that lasts longer still costs the save point.
