# A bad hour was published among good ones

**Found by** a model acting as a tester. After missed runs, an hour that had lost 70% of its clicks was published with three sound ones. The guide's nightly job published five hours that the hourly job had refused.

**Cause.** All new files made one job, whose totals the gate judged. The nightly folder knew nothing of the live folder's refusals.

**Fix.** Each delivery is screened by the gate's own checks, and an odd one gets a job of its own. A model that has a file which `--out` refused is not published there. See [the design](../verdicts-of-files.md).

**Test.** `tests/bugs/growing/bad-hour-passes-after-outage.py`, `tests/bugs/growing/nightly-rebuild-publishes-refused-hours.py`, and `tests/cluster/test_growing_folder.py`.

**Cost.** A run with several deliveries reads a sample of each. An hour whose rate the series does not know is refused in a catch-up as it would be by itself.
