# replay refused a sliding window with a late file

**Found by** a model acting as an independent tester. Each night trained two days' folders, and a file came late into one of them. `replay` exited 2.

**Cause.** It took any rise in the number of files that two nights share for one night's files having overwritten the other's.

**Fix.** A file does not count if both nights read it at a place that neither had, and it has the rows of none of their old files. That holds only while both nights still have a file at each of their old places, since a new name may otherwise be a corrected old file.

**Cost.** A window that has both lost a file and gained one is still refused.

**Test.** `tests/bugs/replay/replay-refuses-late-file-in-window.py`, which failed before.
