# A model of format 3 could not be read by release 0.3.0

**Found by** a model acting as an independent tester. After a night with `--expire-after`, that release called an `mf` model no Nightjar model.

**Cause.** It refuses expiry except of AdaGrad rows that start as zeros, which `ModelVersionFor` overlooked.

**Fix.** Such a model has version 4. Its other refusals of a matrix are still made today.

**Cost.** None.

**Since then** every model has the current format version, so the rule and its script are deleted. `tests/cluster/test_format_version.py` checks the number.
