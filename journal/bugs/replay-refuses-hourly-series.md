# `replay` refused an hourly series

**Found by** a model acting as a tester. It refused a catch-up for its volume, and failed on a removed file even with `--fewer-files`.

**Cause.** `--only-new` was left out of a night's arguments. Such a night has a path for each file, and `train` fails on one that is gone.

**Fix.** The option is recorded, and sets only the gate's rules in a replay. `replay` looks for gone paths before it trains anything.

**Test.** `tests/bugs/growing/replay-refuses-hourly-series.py`, `tests/bugs/growing/replay-cannot-drop-hourly-file.py`.

**Cost.** A job that an earlier build recorded still needs `--accept volume,hours`.
