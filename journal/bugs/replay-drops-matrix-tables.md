# replay trained nights without their [[matrix]] tables

**Found by** a model acting as an independent tester, before release 0.3.0. A table's penalty was lost, with exit 0.

**Cause.** Only options were recorded for a night.

**Fix.** The tables are recorded as TOML, in a hidden option.

**Cost.** The list of nights holds each night's tables.

**Test.** `tests/bugs/replay/replay-drops-matrix-tables.py`, which fails without the fix.
