# `nightjar.train` raised although the command exited 0

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** An hourly task under `only_new` failed until the first file had arrived.

**Cause.** It also raised if the command printed no report.

**Fix.** Only the exit code decides, and the report is then an empty dict.

**Test.** `tests/bugs/callers/python-train-raises-on-exit-zero.py`.
