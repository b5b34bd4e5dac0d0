# A faulty upgrade of an installed package passed the gate

**Found by** a model acting as an independent tester. A module from an installed package became 2.3% worse with its next version, and was published even under `--no-worse`.

**Cause.** A model's record of its program left packages out. So the gate took the code for unchanged, and scored the previous weights with the faulty code too.

**Fix.** The record counts them, as [a job's does](two-programs-via-packages.md).

**Cost.** A module that imports such a package counts as changed code on its first night after the upgrade.

**Test.** `tests/bugs/modules/upgraded-package-passes-worse.py`.
