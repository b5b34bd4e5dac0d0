# Testing of serving, deltas, export and import

A model that did not write the code tested 5fde0656 against [its promises](promises-of-serving.md), and then fixed its finds. Nobody else has tested those fixes yet.

| Find | Kind |
| --- | --- |
| [A delta is published on a damaged base](bugs/delta-on-damaged-base-is-published.md) | Loss |
| [A damaged base leaves no rollback](bugs/damaged-base-leaves-no-rollback.md), known before | Loss |
| [A mended part is served damaged](bugs/mended-part-is-served-damaged.md) | Wrong answer |
| [A bad sector changes mapped scores](bugs/bad-sector-changes-mapped-scores.md) | Wrong answer |
| [0.4.0's deep jobs and models cannot go on, and it misreads deltas](bugs/upgrade-loses-counts-of-ids.md) | Two losses, and a wrong answer |

To upgrade, replace the scorers first, since 0.4.0 refuses format version 5. Make copy scripts follow `model.bases[]`. Raise `ulimit -l` where scorers should share a model.

## What held

- 162,568 rows through `serve` equalled Python's to the bit, and those `predict`'s within 1e-6: five models, with odd text, typed and binary tensors, lists, and batches of 1 to 300.
- Random series of jobs, candidates and `--keep`, against an exact count: 184 versions, 81 of them deltas, with 24 rollbacks, 13 promotions, 36 kills near the export and 6 restored backups. All 1,273 readings were right, and no file was left over. A third of those versions came after the fixes.
- `from` gave the right rows in 44 kinds of matrix, in each of five situations, and for 8 kinds of raw key. No password of a URL was stored or shown.
- Mapped `lr` of 251 million weights followed four versions, two of them deltas.
- 0.4.0's other models and jobs passed 25 tests.

## Leads

- `from` takes a feature column that is named `key` for keys, so its vectors go unused, without a word. Seen once.
- `export` leaves tables of matrices that an earlier export had. It fails on a matrix name of 30 Japanese characters. Each seen once.
- A token in the query of a `from` URL reaches the store. Seen once.
- By reading: `from` may lie in a folder that Nightjar sweeps, and a scorer that closes all descriptors after loading loses its mappings.
- Not tried: `serve` under overload or SIGTERM, S3, ONNX beyond its tests, and PyTorch models of 0.4.0.
