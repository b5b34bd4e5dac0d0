# A changed campaign stayed at its old rate

**Found by** a model acting as a tester. Four nights after its click rate fell, a campaign was still scored at 1.26 times its clicks.

**Cause.** Slowly replaced campaigns had put their column into the level table, which fits one effect for each value over 42 days and undoes what gradients learn.

**Fix.** A column joins only if it differs from the day before. A value that runs beside others for three days is followed by the level's own filter. The figure is now 0.96.

**Test.** `tests/bugs/levels/changed-campaign-stays-at-its-old-rate.py`.

**Cost.** One more filter for each such value.
