# A typed 7 missed a `007` that came on a later night

**Found by** a model acting as an independent tester.

**How it showed.** pandas read the code as 7, which scored as unseen, while the file got the learnt score.

**Cause.** Typed numbers were filled with zeros only by their length, and the column already had a plain 5.

**Fix.** The encoding lists up to 256 numbers that first came in another spelling, such as `007` or `4.10`. A typed one is read as that text, or refused if there are several. A filter of 2,048 bits says which numbers earlier samples had.

**Tried.** Without the filter, a night of `007` took a typed 7 away from what earlier nights had learnt for `7`. Asking the weights instead would refuse new ids whenever a padded form met another value's hashed weight.

**Later.** Each whole number under 1,000 got a bit of its own, for 125 more bytes a column. `typed-7-misses-007-among-thousands.py` failed without that.

**Since then.** In a column of thousands the filter was full, and a typed 4.1 scored 0.12 beside 0.38 for a later `4.10`. The list and the filter gave way to [refusing numbers in doubt](../kinds-of-categories.md).

**Test.** `tests/bugs/spelling/typed-7-misses-later-007.py`, which failed without the fix.

`typed-number-misses-later-spelling.py` beside it has the column of thousands.
