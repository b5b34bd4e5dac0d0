# `lr` learnt returning users slowly

**Found by** a tester, which is a model.

**How it showed.** On `generate users`, the held-out loss was 2% above that of a tuned sequential AdaGrad.

**Cause.** Beta was at least 10, however much rare ids differ.

**Fix.** A series' first night [measures it](../beta-of-rare-values.md). That page has the cost, and the cases that stay open.

**Tests.** `tests/bugs/levels/lr-lags-tuned-learner-on-returning-users.py`, and `RareValues` in `rare_values_test.cc`.
