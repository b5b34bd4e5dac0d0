# One bit in a list of pieces dropped a sixth of a model

**Found by** a model acting as an independent tester. A warm start on another number of servers published 4,004,218 of 4,804,001 rows, with exit code 0.

**Cause.** Each piece had a checksum, but their list had none. A size that was missing from it meant that the shard had no rows there.

**Fix.** The list ends in a seal, as the list of inputs did. That code is now shared, in `model_io/checked_file.h`. Pieces only save time, so a server that finds a wrong seal reads the whole part.

**Cost.** A job that an earlier release began sorts its pieces again.

**Test.** `tests/bugs/files/damaged-piece-list-drops-weights.py`, and `ResharderTest.NeedsNoSoundListOfPieces`.
