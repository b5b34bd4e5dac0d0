# `eval --max-damaged` did not apply to zeros

- **Found by:** A model acting as an independent tester.
- **How it showed:** `eval --max-damaged 0.5` refused a file with 6% zeros.
- **Cause:** The readers took the limit from the model.
- **Fix:** The option replaces the model's limit before the files are read.
- **Cost:** None.
- **Test:** `tests/bugs/damaged-lines/eval-ignores-max-damaged.py`.
