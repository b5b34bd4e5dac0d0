# A job's own `--eval` did not read `None` as empty

**Found by** a model acting as a tester.

**How it showed.** The training file leaves a missing plan empty, and the `--eval` file writes `None`. The report gave a loss of 0.477, and the scores of `predict` on the same file 0.413. In release 0.5.0 both give 0.477, since no scorer [read such words as empty](../missing-values-in-requests.md).

**Cause.** `MakeEncoders` reads those words as empty only if the spec's dialect is `held_out`. A worker scores held-out rows with the job's training spec. Each piece's `held_out_dialect` reached the file's layout, but not the encoders.

**The bug behind it.** That alone would have read a word as empty that the sample missed and the workers trained, while the published model knows it. Only the master learnt of such words, as it published.

| Way | Verdict |
| --- | --- |
| Refuse the night if the master finds such a word | It refuses a sound model. |
| Carry the words in the settlement | Every job would need a settlement, which costs a write to the store before the export. |
| **Each scoring worker reads the counts from the shard that keeps them** | One small read, which the level table already uses. |

**Fix.** `SplitReader` takes `held_out` from its pieces. Before its first held-out split or comparison, a worker applies the master's own rule to the same counts. That rule needs the job's rows, so they are now counted among them, at 48 bytes a step.

**Tests.** `tests/bugs/spelling/eval-scores-null-word-as-unseen.py`, and one in `tests/cluster/test_requests.py` for the word that only workers meet, and for the comparison with the previous model.
