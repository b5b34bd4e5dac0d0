# `..` behind a link named another folder

**Found by** a model acting as an independent tester, at 71d9c1c. A job file that was reached through a link read other data and published elsewhere.

**Cause.** Paths were normalized as text.

**Fix.** `ResolvePath` follows a link before it leaves it by `..`. Other links stay as written.

**Cost.** Such a path now names what it does for other programs.

**Test.** `tests/bugs/reading/dotdot-through-symlink.py`, which fails without the fix.
