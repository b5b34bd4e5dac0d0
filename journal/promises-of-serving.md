# What the documents promise of serving, deltas, export and import

A model that did not write the code made this list, from the documents at 5fde0656. Each row is one promise to check. Speed is left out.

| Id | Promise | Limits that the documents put on it | Source |
| --- | --- | --- | --- |
| H1 | `serve` scores `lr`, `fm`, `deep` and `mf`, and agrees bit for bit with `predict`, C and Python. | It refuses PyTorch and custom models. | models-and-serving.md |
| H2 | Text, typed values, JSON and binary tensors, and each form of a list give the same score. `null`, `""` and NaN are missing. | Typed values are read as in Parquet. | reference/serving.md |
| H3 | An answer comes from one whole version, which it names. `NAME/versions/N` gives 404 unless N is in use. | | reference/serving.md |
| H4 | `serve` takes up each publication and rollback, and scoring never waits for that. | It looks once a second. | models-and-serving.md |
| H5 | It keeps its version if the new one is damaged, has another label, or needs a column that the latest request lacked. `nightjar_serve_behind` is then 1. | It keeps one older version for calls without a new column. | reference/serving.md |
| H6 | A malformed request, a missing column or a value that does not fit gets 400. A slow, large or compressed one gets 408, 413, 415 or 431, and overload 503. | | reference/serving.md |
| H7 | It listens only once the model is loaded, and by default on loopback. On SIGTERM it answers every request that begins within a second. | It closes connections beyond 10,000. | reference/serving.md |
| P1 | Changing or removing a file never changes a score. | A scorer that is stopped for 40 s fails its calls, or dies. | reference/serving.md |
| P2 | Each new file is checked before it serves. | | reference/serving.md |
| P3 | Scorers share a mapped table's pages. A writer in place waits until each has its own copy. | Only under a lease. | reference/serving.md |
| P4 | A forked child goes on following the folder. | Not if it was forked during an open. | reference/serving.md |
| L1 | Every reader sees a delta as one whole model, with its expired rows gone. | | reference/versions.md |
| L2 | A base's parts stay while any kept version needs them, and the next publication removes the rest. | | reference/versions.md |
| L3 | `--keep` also keeps the last version before the current chain. | Only from 4, and not in a series' first chain. | reference/versions.md |
| L4 | A version is whole with `--no-delta`, on a parent that was never current, after 23 deltas or at twice the size, and on a new date or other servers for `lr` and `fm`. | | reference/versions.md |
| L5 | `train` exits 0 only with a sound version. `rollback` and `promote` verify theirs, bases included. | | reference/versions.md |
| L6 | A copy of the listed parts of all bases, and then of `report.json`, serves. A restored backup works. | After a restore, run `rollback` or a night. | models-and-serving.md |
| L7 | A reader that follows the documented format reproduces `predict`, and an older release refuses what it would score wrongly. | | reference/model-format.md |
| E1 | `export --format parquet` writes each stored row of each matrix of any model, and `model.json` last. | Rows are in no order. | reference/export.md |
| E2 | The ONNX network's output is `predict`'s. | Only for `deep`. | reference/export.md |
| E3 | Each exported file names its job, and `versions/N.json` exports that version. | | reference/export.md |
| F1 | A matrix starts from the vectors of `from`, by key or by raw value, rounded to its precision. | Only under `run`. A matrix that `--init` has ignores it. | reference/export.md |
| F2 | Wrong widths, repeated keys, nulls, values that are not finite and `l1` are refused before the job starts. | | reference/export.md |
| F3 | The copy of the vectors stays in `--out` only for the job's duration, and the five promises cover the job. | | reference/export.md |
| G1 | What 3b752781 stored opens whole and scores as before. Its programs keep working on what this code publishes, or refuse clearly. | After the changelog's steps. | The standing promise |
