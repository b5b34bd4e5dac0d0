# Penalised epochs over features with values scored high

**Found by** a model acting as a tester. After 12 epochs with `--l2 1`, new `libsvm` rows scored 1.06 to 1.07 times the night's click rate.

**Cause.** The replay's measured error was taken off only for features whose value is 1.

**Fix.** A feature of value x moves the margin as one of value 1 does under a rescaled AdaGrad rule, so the same trials now serve every value. The figure is 1.02.

**Test.** `tests/bugs/levels/penalised-epochs-over-values-score-high.py`.

**Cost.** One more set of trials for each half octave of values, in jobs of several epochs.
