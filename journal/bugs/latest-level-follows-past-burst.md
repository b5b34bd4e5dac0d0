# `--level latest` followed a burst that had ended

**Found by** a model acting as an independent tester. After a burst of clicks in the middle of a night, `deep` scored new rows 30% high. No release had it.

**Cause.** [The fix for rare clicks](shampoo-halves-rare-clicks.md) gave that option the default's rule, which shifts to the whole night's level if a change goes the same way. The burst made the last half look like a rise.

**Fix.** With that option, any change beyond chance keeps the last rows' level.

**Cost.** None.

**Test.** `tests/bugs/days/latest-level-follows-past-burst.py`.
