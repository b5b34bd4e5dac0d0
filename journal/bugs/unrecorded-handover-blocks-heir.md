# A handover that was never recorded blocked its heir

**Found by** a model, by reasoning, as what [an earlier fix](heir-with-old-files-refuses-handover.md) left. A draining agent died between delivering a server's files and recording that. Its next drain found the only spare machine taken, and left the server behind. A lost receipt has the same effect.

**Cause.** The heir may not replace such a folder, since its sender may yet record it. So it refused every further copy.

**Fix.** It compares the new copy with the folder, piece by piece, and confirms it if every byte is the same. Files do not change between a job's runs, so a repeat always is. Nothing is replaced.

**Cost.** The files are sent again.

**Test.** `tests/bugs/handover/unrecorded-handover-blocks-heir.py`, which failed before, and `src/roles/parcels_test.cc`.
