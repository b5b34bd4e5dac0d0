# replay dropped the password in --store

**Found by** a model acting as an independent tester, before release 0.3.0. Its first night could not log in.

**Cause.** Logins are taken out of the arguments, and the child got those.

**Fix.** They are put back for the child, which hides them in its turn.

**Cost.** None.

**Test.** `tests/bugs/replay/replay-loses-store-password.py`, which fails without the fix.
