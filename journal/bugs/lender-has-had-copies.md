# `--init-tables` took copies of trained files

**Found by** a model that listed the known limits.

**Cause.** Only places, sizes and times were compared with the lender's list of inputs.

**Fix.** The command reads its input as the lender did, and compares the rows with the lender's fingerprints.

**Test.** The case `copy.csv` in `tests/cluster/test_initial_tables.py`.

**Cost.** The first job of such a series reads its input once more, on the submitting machine. `--accept uncompared` skips that.
