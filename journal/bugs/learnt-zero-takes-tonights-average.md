# Under L1, trained values that a night lacked took the others' average

**Found by** a model acting as an independent tester, at 9f74fe1. After a second night without 40 small sites, their mean score went from 0.052 to 0.080. The truth was 0.047.

**Cause.** Whether a weight of 0 means an unseen value was decided from tonight's sample alone.

**Fix.** A column remembers that L1 may have left a seen value at 0: once a sample has shown such a weight or many rare values, once L1 is raised, or if an earlier release trained it. Its zeros then stay. A value that L1 drops, and that is too rare for every sample, still scores as unseen.

**Cost.** Such a column never again has an average for new values. A field is added to the model.

**Test.** `tests/bugs/learning/learnt-zero-takes-tonights-average.py`, which fails without the fix.
