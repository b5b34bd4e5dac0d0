# The Python client

## Problem

A Python worker should be within 20% of a C++ one on large frames, with the same promises.

## Decision

Python binds the C++ library instead of speaking the protocol itself, so the simulator's checks of the session cover both.
Contiguous arrays of the right type are read in place, and replies are decoded straight into the result array. Python does nothing for each key.

Conversions that could change a value unnoticed are refused: float keys, fractions for an integer matrix, a transposed array,
and 7.0 as a category, which would hash differently from the 7 in the logs.

`bench/client/python_vs_cpp.py`: one worker, four servers, skewed keys, exported sums checked in every run. Median ns for each key
over five interleaved runs. The machine was heavily overloaded (load average 230 to 680 on 32 cores), so the wall times say little.
Both series that were run are shown.

| Step | Series | Worker CPU, C++ | Python | Wall, C++ | Python |
| --- | --- | --- | --- | --- | --- |
| 100,000 keys, width 1 | 1 | 19.2 | 21.9 (+14%) | 90 | 111 (+23%) |
| | 2 | 20.3 | 22.4 (+10%) | 133 | 141 (+5%) |
| 25,000 keys, width 16 | 1 | 122 | 148 (+21%) | 1190 | 948 (−20%) |
| | 2 | 134 | 141 (+5%) | 857 | 869 (+1%) |

## Found on the way

Comparing `Model.predict` with `nightjar predict` on a file with one damaged line showed that the command printed its warning on the
standard output, among the predictions.

## Python against C++, in 0.1.0

One worker pulls and pushes 100,000 skewed keys a step. Nanoseconds a key, in five runs:

| | Wall | CPU |
| --- | --: | --: |
| C++ | 29.8 (26.7-33.0) | 17.7 (16.8-19.2) |
| Python | 34.5 (31.0-35.9) | 18.1 (17.6-19.1) |

```sh
PYTHONPATH=build/python /usr/bin/python3 bench/client/python_vs_cpp.py
```

## Looking rows up

- **`lookup` gives what a pull at the end of training would have read.** So a row that nobody pushed to has its starting noise, if the matrix has `init-scale`. `dump` lists only the stored rows, and warns about the others.
- **`as_of` keeps all of a request's lookups on one version of the model,** even if a new one is published meanwhile. That version stays in memory for as long as `rows` does.
- **A matrix is known by its name.** If you pass a number, it means the matrix that had that number when `load` was called, even if a later job file has another order. `model.matrices` lists them.
- **A scorer does not take up a new version that would break it.** If the version lacks a matrix that the scorer has used, or changes its width, the scorer keeps the old one and logs why, and `check` raises an error.

`lookup` also works on a built-in model, with the features that `encode` gives, even if the matrix is hashed or the column is under `--share`. For example, `model.lookup("embeddings", rows.columns[0])` gives a `deep` model's rows for its first column, and `rows.features` in place of `rows.columns[0]` gives those of the lists' items.
