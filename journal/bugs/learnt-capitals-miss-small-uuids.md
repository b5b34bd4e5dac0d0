# UUIDs learnt in capitals score as unseen in small letters (open)

**Found by** a model acting as an independent tester of d6052d47. `predict`, Python and the C library all scored such rows as unseen, with no error.

**Cause.** `NoteSpelling` notes only UUIDs in small letters.

**Not built.** The model would need a spelling for capitals, by which files and strings are then checked.

**Test.** `tests/bugs/spelling/learnt-capitals-miss-small-uuids.py`, which is expected to fail.
