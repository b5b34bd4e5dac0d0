# A number's change of unit passed when it seemed due

**Found by** a model that tested the fixes. A price went over to cents and back, three nights apart, and both changes were accepted. Three nights later it was in cents by mistake, and was published.

**Cause.** The rule that [ids may change after their usual lifetime](ids-refused-every-midnight.md) applied to numbers too.

**Fix.** A number is never due to change.

**Cost.** A number that really changes its range at fixed intervals needs `--accept unseen` each time.

**Test.** `tests/bugs/gate/unit-change-passes-when-due.py`, which fails without the fix.
