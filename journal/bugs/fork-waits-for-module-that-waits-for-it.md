# A fork and the load of a PyTorch module waited for each other

**Found by** two testers (models).

**How it showed.** A scorer that followed a module's folder froze when the program ran `subprocess.run(..., user=...)`. The load also hung if the module's constructor forked from C, or through `preexec_fn`.

**Cause.** A fork waits for every refresh, so that the child finds no lock held. But a refresh runs Python code, which needs the GIL that the forking thread holds, or which is itself the code that forks.

**Fix.** A refresh releases its mutex while Python code runs (`LiveModel::ForksMayPass`), and a flag keeps other refreshes out. A child of such a fork does without the half-made version. The audit hook that refused `os.fork` in a constructor is deleted, with its rule in the manual.

**Tests.** `tests/bugs/callers/child-as-other-user-freezes-module-scorer.py`, and `test_a_module_whose_constructor_forks_takes_up_a_version`. That test replaces two: one demanded the refusal, and one only that the fork ends. It demands that the new version scores.

**A wrong exception.** At first, Python's own `os.fork` on another thread still waited for the whole refresh. A new tester deadlocked that twice: with a pool that the constructor awaits (`pool-in-constructor-hides-rollback.py`), and with the lock that `logging` takes for a fork (`fork-freezes-scorer-of-module-that-logs.py`). Now no fork waits for Python code. A child that a constructor's own thread has forked follows the folder like any other, so it would load the module again if it lived for a whole poll.
