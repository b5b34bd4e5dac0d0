# A pinned version became another model

**Found by** a model acting as an independent tester, at 71d9c1c. A folder was removed and trained anew, and a server that polled `versions/1.json` changed all its predictions.

**Cause.** A refresh took up any other job at its URL, pin or not.

**Fix.** A pinned model stays as it was loaded, and its health check fails if its file holds another job.

**Cost.** None.

**Test.** `tests/bugs/serving/pinned-version-switches.py`, which fails without the fix.
