# Polling slept for ten minutes after an outage

**Found by** a model acting as an independent tester, at 71d9c1c. After 75 s of 503s, a rollback was not followed for over a minute.

**Cause.** A failed refresh lengthened the pause by ten times its duration. That was meant for damaged weights, but a wait for storage counted too.

**Fix.** Polls always read `report.json` on time. Only the weights of the one version that failed to load are left alone, for five minutes at most, and never after an outage.

**Cost.** None.

**Test.** `tests/bugs/serving/polling-sleeps-after-outage.py`, which fails without the fix.
