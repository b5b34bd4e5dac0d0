# A user's PyTorch module

Through the plain Python worker, the reference network trained at 14,000 rows a CPU-second, where PyTorch alone reaches 112,000. With 16 workers that each ran Adam, its loss was nearly a constant's.

## The design

The module is one more `Batch` of the built-in trainer. So turns, pacing, redone steps, the optimizers and the gate's paired comparison are written once. The other options here were weighed, and not built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How does a job learn its tables? | `run` starts the program once, which describes its module. The submitter then needs PyTorch. | Shapes in the job file say everything twice. The first worker would come too late: servers are placed by the tables' sizes. |
| Where do initial values come from? | The submitter leaves them in a scratch file, which the servers import as they do a parent. | Seeded noise cannot be LayerNorm's ones or pretrained weights. Offsets from a seeded constructor would tie a model to one PyTorch's generator. |
| How are ids known before `forward`? | A table names its columns in its constructor. | Tracing a trial batch would miss branches. |
| BatchNorm's statistics | Each step pushes its change, times its share of the rows in flight. The variance is stored as a logarithm. | Plain sums overshoot by the number of steps in flight, and a late push could make a variance negative. |
| Other buffers | They are stored byte by byte, pulled once, and must not change. | No rule says whether a change is a sum or a mean. Floats cannot hold a 64-bit integer, and servers refuse a mask's infinities. |

## Loss

Whole jobs on `generate ads`, with 1 million held-out rows, one run for each figure. The reference has 0.11287 on 4 million rows (seed 77), and 0.11813 on 20 million (seed 78). Both were tuned on.

**The first version ended 2.9% above the reference** on 20 million rows with 16 workers, and 0.6% with 6, under Adam. We suspected the order of the splits. A trace of the second run showed something else:
within the first 5% of the rows, the embeddings' deviation went from 0.05 to 0.29, and only 96 of 256 first units still fired. AdaGrad's first steps are its largest, and 39 frequent ids take them together on the same late error.
So their rate now rises as the network's does.

| 4 million rows, 1,000 round trips, 3 to 16 workers | Loss |
| --- | --- |
| Adam | 0.11351, 0.11365, 0.11414 |
| A third of the embeddings' rate | 0.11392 |
| Their rate rises over 3% of the rows | 0.11351, with 251 units alive |
| Shampoo | 0.11309, with 256 |

The rest has that rise, and [the deep model's Shampoo and steps](dense-tables.md), on 3 workers.

| 4 million rows | One lane | Two lanes |
| --- | --- | --- |
| 8 buckets an octave | 0.11311 | 0.11409 |
| **2 buckets an octave** | 0.11292 | 0.11299, 0.11380 |
| That, and an embeddings' rate of 0.08, not 0.15 | 0.11420 | 0.11343 |
| **2 buckets, and `--min-count 3`** | 0.11288, 0.11290 | |
| That, and a network's rate of 0.0015, not 0.0035 | 0.11323 | 0.11423 |
| **That, at 0.0035, from parameters twice as large** | 0.11282 | |

Two lanes took 56 to 63 CPU-seconds, and one lane 55 to 61. So a module gets two only by `--span-steps`. They may pay where the servers bind, which was not measured.

`bench/pytorch.py --kill` has 16 workers, and kills three of them and a server:

| Rows, seed | Reference | PyTorch's initial values | Twice those, as the example has them |
| --- | --: | --- | --- |
| 4 million, 77 | 0.11287 | **0.11423** | 0.11282, 0.11284, 0.11314 |
| 4 million, 311, not tuned on | 0.12241 | 0.12238, 0.12241 | 0.12240 |
| 20 million, 78 | 0.11813 | 0.11809, 0.11810 | 0.11812 |

On seed 77, like runs end up to 1% apart. Most of the bad runs that were traced had lost units early. Larger initial values seem to prevent that, as they helped [the deep model](deep-model.md), but four runs do not prove it.
At ccdc6057 the bad runs did not reproduce. Six runs with PyTorch's initial values, on seed 77 with the kills, ended between 0.11278 and 0.11298. No fix was aimed at them, so a rare one is not ruled out.

## Speed

CPU-seconds of all processes, imports and held-out rows included, on 3 cores of a machine under a load of 70 to 180.

| 20 million rows, 16 workers | Rows a CPU-second |
| --- | --: |
| Steps of 4,170 rows, Adam, a row for every id | 54,000 |
| Steps of 19,500, Shampoo, `--min-count 5`, with the kills | 77,000, 80,000, 82,000 |

Of the second line, PyTorch's kernels take 37%, the servers, master and `status` 22%, our C++ in the workers 17%, and the interpreter 12%.
Each start of the program costs 2 s, so 4 million rows with 16 workers reach only 38,000 to 45,000.

- **Each new number of rows costs 15 to 40 ms,** in which oneDNN compiles its bfloat16 kernels. That is more than a batch takes, and the pacer gives a slow worker any size. A module's quota is therefore the step, its half, its quarter and so on. Padding would have put false rows into BatchNorm.
- In a bare loop, a network kept in bfloat16 gained nothing on autocast from 1,024 rows up, and nor did transposed weights.
- Batches of 1,024, 2,048 and 4,096 rows took 52, 44 and 47 CPU-seconds for 4 million rows on 2 workers.
- Prefetching and aligned gradients took gathering and scattering from 7.5% of a job's profile to 4.6% of a smaller job's. Whole jobs varied by more than that.
