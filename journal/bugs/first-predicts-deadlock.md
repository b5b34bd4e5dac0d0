# Two overlapping first predictions froze Python

**Found by** a model acting as an independent tester, at 71d9c1c. A threaded server deadlocked for good, with no fault.

**Cause.** pybind11 imports NumPy inside a static's guard at the first array, and drops the GIL meanwhile. A second thread took the GIL and waited for the guard.

**Fix.** The module makes an array as it is imported.

**Cost.** `import nightjar` imports NumPy.

**Test.** `tests/bugs/threads-and-forks/first-predicts-deadlock.py`, which fails without the fix.
