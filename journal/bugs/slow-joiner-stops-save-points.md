# A slow joiner stops all save points

**Found by** a model that reviewed the code, and shown by another, with a link of 4 Mbit/s.

**Cause.** No cut began while any primary was sending a snapshot. A cut must not interrupt a snapshot that a joiner follows, but that matters only while the file is being written.

**Fix.** A primary reports whether somebody waits for the checkpoint that it is writing. When a cut is due, the master tells it to write the rest at full speed. The joiner reads on from the open file.

**Test.** `tests/bugs/saving/slow-joiner-stops-save-points.py`.

**Cost.** While the joiner reads the old snapshot, the primary's disk holds one more.
