# `--level latest` followed the chance of weighted rows

**Found by** reading, while [the dispersion was split](../chance-and-the-probe.md). On five steady nights whose rows weighed 100, `deep` predicted 0.67 to 1.45 of the clicks.

**Cause.** Such a job has no probe, and so had no rate from which to measure chance. Each row counted as 100.

**Fix.** It measures chance as other jobs do. The same nights give 0.97 to 1.00, as they do without weights.

**Test.** `tests/bugs/weights/latest-level-follows-chance-of-weighted-rows.py`.

**Cost.** None.
