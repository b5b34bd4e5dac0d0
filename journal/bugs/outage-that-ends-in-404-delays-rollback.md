# An outage that ended in 404 delayed a rollback by five minutes

**Found by** a tester (a model).

**Cause.** A scorer rests after loading a damaged version, so that it keeps no core busy. It took any lasting error for damage, and rested ten times as long as the load had taken, waits included.

**Fix.** It rests only after the same kind of error twice, and for ten times the processor time of the load. So a single stray answer costs one poll, and an outage adds nothing.

**Cost.** A damaged version on slow storage is downloaded more often than before.

**Test.** `tests/bugs/callers/outage-that-ends-in-404-delays-rollback.py`.
