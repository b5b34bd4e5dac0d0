# A typed 7 missed a `007` that came on a later night

**Found by** a model acting as an independent tester.

**How it showed.** pandas read the code as 7, which scored as unseen, while the file got the learnt score.

**Cause.** Typed numbers were filled with zeros only by their length, and the column already had a plain 5.

**Fix.** The encoding lists up to 256 numbers that first came in another spelling, such as `007` or `4.10`. A typed one is read as that text, or refused if there are several. A filter of 2,048 bits says which numbers earlier samples had.

**Tried.** Without the filter, a night of `007` took a typed 7 away from what earlier nights had learnt for `7`. Asking the weights instead would refuse new ids whenever a padded form met another value's hashed weight.

**Later.** Each whole number under 1,000 got a bit of its own, for 125 more bytes a column. `typed-7-misses-007-among-thousands.py` failed without that.

**Left.** Any other new number is taken for an old one as often as the filter is full: 5% with 100 numbers, and nearly always with thousands. It then still scores as unseen when typed. So it does in a series that an earlier release began.

**Test.** `tests/bugs/spelling/typed-7-misses-later-007.py`, which failed without the fix.

`typed-number-misses-later-spelling.py` beside it shows what is left, and is expected to fail: 4.1 scores 0.12, and `4.10` 0.38.
