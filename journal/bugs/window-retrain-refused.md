# A new start on a sliding window was refused as already trained

**Found by** a model acting as an independent tester. It took over 1,000 files, and `--accept all` did not help.

**Cause.** With so many files only a sample was compared, and an equal count made any overlap a repeat.

**Fix.** Already fixed by the work for 0.3.0: a job without `--init` repeats an earlier night only if all of its files are that night's (`src/submit/trained_once.cc`).

**Cost.** None.

**Test.** `tests/bugs/trained-once/window-retrain-refused.py`, which fails at 71d9c1c.
