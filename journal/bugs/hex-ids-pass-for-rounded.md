# Hexadecimal ids passed for rounded numbers

**Found by** a benchmark, in which a night of generated clicks as CSV exited 2: a column's ids had "lost digits".

**Cause.** A column is refused if all its long numbers fit a 32-bit float, and chance would do that under once in a million times. An id such as `1234e012` read as a float in its fewest digits, and gave all of that evidence by itself. Two ids that were multiples of 8 did the rest.

**Fix.** A number with an exponent counts only if a float could be written so: with a point, or one digit before the `e`.

**Test.** `tests/bugs/spelling/hex-ids-pass-for-rounded.py` fails without the fix.

**Cost.** Not timed.
