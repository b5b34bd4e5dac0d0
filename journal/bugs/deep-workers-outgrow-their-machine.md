# A `deep` job on CSV was accepted for a third of the memory that it took

- **Found by:** A model acting as an independent tester.
- **How it showed:** Two workers grew to 800 MiB each on an agent that offered 512 MiB.
- **Cause:** A worker's memory was estimated only for `--format criteo`, and without its width or layers.
- **Fix:** The estimate of a `deep` worker goes by its columns, width and network, in every format. A job that does not fit is refused, and the message names `--span-steps`. **Not mended:** the items of lists and of libsvm rows are not counted, and spans are not shortened to fit.
- **Cost:** The estimate mostly errs high, so some jobs that just fitted are refused. It ignores threads: with four, the first row below took 147 MiB.
- **Test:** `tests/bugs/placement/deep-workers-outgrow-their-machine.py`.

One worker with two threads on 600,000 rows of CSV, one run each. Its peak of anonymous memory, and the estimate, in MiB:

| Columns | Rows in a step | Steps in a span | Other options | Measured | Estimate |
| --: | --: | --: | --- | --: | --: |
| 39 | 2,048 | 1 |  | 110 | 119 |
| 39 | 2,048 | 16 |  | 177 | 234 |
| 39 | 2,048 | 48 |  | 385 | 480 |
| 10 | 2,048 | 48 |  | 114 | 199 |
| 39 | 32,768 | 1 |  | 210 | 234 |
| 39 | 2,048 | 1 | `--width 64` | 150 | 153 |
| 39 | 2,048 | 48 | `--width 64` | 726 | 859 |
| 39 | 2,048 | 1 | `--layers 2048,1024` | 306 | 301 |
