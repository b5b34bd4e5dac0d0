# `eval --max-damaged 0` passed a damaged line

**Found by** a model acting as an independent tester, at 71d9c1c. It exited 0 with 1 line of 11 damaged.

**Cause.** `EvaluateFiles` always allowed one line.

**Fix.** It applies the share exactly, as training does.

**Cost.** A file of under 100 lines with one damaged now needs `--max-damaged`.

**Test.** `tests/bugs/damaged-lines/eval-passes-one-damaged-line.py`, which fails without the fix.
