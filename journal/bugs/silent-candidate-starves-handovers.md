# One silent candidate starved the handovers of machines that drain together

**Found by** a model that tested the fixes. Only 7 or 8 of 20 servers moved in time, and the resumed job could not commit.

**Cause.** Each question waited half a second for the silent candidate. Other agents' moves had outdated the answer by then.

**Fix.** The first good answer ends the wait.

**Cost.** None.

**Test.** `tests/bugs/handover/silent-candidate-starves-handovers.py`, which fails without the fix.
