# `--accept overlap` on a corrected day brought back a dropped column

**Found by** the journal. The corrected day still had the column, so the model got it back, and `columns` refused the next night for lacking it.

**Cause.** A column that the model remembers returns with any input that has it, though this input was older than the drop.

**Fix.** Under `--accept overlap`, such columns stay out, and a warning says so. A job without that option brings them back as before.
So does any job if the column left under `--accept overlap`, as in a series of sliding windows, where the option says nothing about a night's age.

**Cost.** One added field.

**Test.** `tests/bugs/columns/accept-overlap-revives-column.py`, and the test of a series that always overlaps in `tests/cluster/test_known_nights.py`. Before the fix, the column was back.
