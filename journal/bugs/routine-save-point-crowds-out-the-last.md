# A routine save point crowded out the last

**Found by** a tester, which is a model.

**How it showed.** A save point took 16 s, and a notice of 26 s came just as a routine one had begun. The last one began too late.

**Cause.** A cut under way was always finished first.

**Fix.** Once the tasks have paused, an earlier cut that lacks steps is dropped, unless the last save point took longer than the time that is left, or this one has already. By the same measure the pause now begins earlier than 26 s before the end if save points take over 16 s. No test covers that earlier start.

**Test.** `tests/bugs/notices/routine-save-point-crowds-out-the-last.py`.

**Cost.** A master that has made no save point yet may drop one that would have been just in time, for one that is not.
