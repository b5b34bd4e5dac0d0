# Two replicas needed twice the ports

**Found by** two models acting as testers, at 3aead47. A job that 0.2.0 ran now failed with `cannot listen`. The fix of odd-ring-waits-for-third-machine caused it.

**Cause.** Spreading doubles the servers, and nothing counted ports: see ports-run-out-after-loss.md.

**Fix.** The job keeps its ring where the ports do not allow the spread.

**Cost.** Such a ring may again wait for a third machine.

**Test.** `tests/bugs/placement/two-replicas-run-out-of-ports.py` and `tests/bugs/placement/two-replicas-need-more-ports.py`, which fail without the fix.
