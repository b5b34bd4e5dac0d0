# A job's own `--eval` does not read `None` as empty

**Open.** Found by a model acting as a tester.

**How it shows.** The training file leaves a missing plan empty, and the `--eval` file writes `None`. The report gives a loss of 0.477, and the scores of `predict` on the same file give 0.413. In release 0.5.0 both give 0.477, since no scorer [read such words as empty](../missing-values-in-requests.md).

**Cause, from reading.** `MakeEncoders` reads those words as empty only if the spec's dialect is `held_out`. A worker scores held-out rows with the job's training spec. Each piece's `held_out_dialect` reaches the file's layout, but not the encoders.

**A wrong guess.** We expected the opposite: that `--eval` reads a word that only the workers met as empty on its first night. With a hundred clicked rows of `None` among 200,000, at four places in the file, the report and `predict` agreed. This bug hides that one, so test that case again after the fix.

**Test.** `tests/bugs/spelling/eval-scores-null-word-as-unseen.py`.
