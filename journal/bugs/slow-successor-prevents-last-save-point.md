# A slow successor prevented the last save point

**Found by** a tester, which is a model.

**How it showed.** A ring's copy could not finish in its notice. The job trained to the end, and lost everything.

**Cause.** A server that had only been placed counted as a replica.

**Fix.** Only replicas in sync count, and a copy that may be late gets the pause and the cut beside it. See [the design](../notices.md).

**Test.** `tests/bugs/notices/slow-successor-prevents-last-save-point.py`, and `late-copy-loses-rows.py`, which allows no row to be trained again.

**Cost.** Training pauses for any copy that needs over half of the time left, and the uploads share the senders' links with it.
