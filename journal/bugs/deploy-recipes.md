# The recipes for systemd and Kubernetes failed on ordinary nights

**Found by** earlier testing. Agents could not write an `--out` that root's probe had made. The chart never retried exit codes 1 and 130, and had no `serviceAccountName`.

**Cause.** The probe made the folder with the submitter's owner, and the chart took every failure as final.

**Fix.** Already fixed by the work for 0.3.0: agents can write that folder, or the job says at its start that they cannot. The chart gives up only on 2 and 3, and takes `serviceAccountName`.

**Cost.** None.

**Test.** `tests/cluster/test_users.py`, which fails at 71d9c1c. `test_schedulers.py::test_the_charts_pods_train_a_night_through_an_eviction` checks the chart.
