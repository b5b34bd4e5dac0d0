# Escapes in a web server's names hid missing hours

**Found by** a model acting as an independent tester, at 71d9c1c. A night without hours 16 to 23 passed, because `%2007` was read as 2007.

**Cause.** Only the reader of `key=value` folders decoded addresses.

**Fix.** `PathAsNamed` does so for the check `hours` and for the night's date too.

**Cost.** None.

**Test.** `tests/bugs/reading/nginx-escapes-hide-hours.py`, which fails without the fix.
