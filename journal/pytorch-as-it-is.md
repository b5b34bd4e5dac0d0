# A module does what it does in plain PyTorch

Models acting as independent testers found 24 ways in which `nightjar.torch` differed from PyTorch, or served what it had not judged. Each has an entry in `bugs/`. This one has the choices that they share.

## The general check

`tests/cluster/test_odd_modules.py` trains one module of nine odd parts. It compares the first step's outputs and pushed gradients with those of a twin in plain PyTorch. It also compares the report's loss with a new process's, after kills and after a warm start.
At bb927ef7 the whole module could not be submitted. Of six parts that were tried alone, four failed the job, one had other outputs and gradients, and one passed.

## Running statistics

| Option | Why not |
| --- | --- |
| A step pushes its change, times its share of the rows in flight (0.4.0) | The start fades once a round trip, and more overlap than was planned overshoots. |
| A moving average with a correction for its start | A step subtracts a share of what it read. If it comes very late, a variance can turn negative. |
| A row for each task | The shape would depend on the number of workers. |
| Sums, with equal weights | The first steps' networks would pollute the statistics of hidden layers. |
| **Sums, with weights that grow by the momentum** | |

These were weighed, and only the last was built. A step recovers its batches' statistic from what the layer did to its buffer, so scripted layers and layers that are called twice need no hook.
PyTorch's weights grow without limit, so ours grow by at most e^40 over the job's estimated rows, and no further once the learning rate has fallen. A warm start begins with the parent's result and empty sums.
The start keeps the share that PyTorch gives it. So a tiny night does not replace the statistics, and a tiny momentum leaves them near 0 and 1, as in PyTorch.

## The probe

Real rows with their scores would have put users' data into `report.json`, and the hash of a short id is soon guessed. So the embeddings come from a formula. Numbers must be plausible, since modules use them as indices, so they are quantiles of each column by itself, in shuffled order.
The tolerance of 0.01 plus 1% is meant to admit a layer in bfloat16 on another processor. It was not tried on one. A module that computes from the clock must be loaded with `check_forward=False`.

## Released models and jobs

A job resumes only while the hash of its module's description stays the same. So the program still writes the description of 0.4.0 for that purpose. `_upgrade.py` has this, the old types of params, and the old pushes of statistics, which a resumed job needs. `tests/released/0.4.0-module.tar.xz` holds a model and an interrupted job.

## Cost

bb927ef7 and f302abf7 ran in turn, on processors without bfloat16 instructions. With those, autocast now converts the embeddings, which was not measured. Nor was a cluster, where pulls of matrices take twice the bytes.

| Job | | Before | After |
| --- | --- | --- | --- |
| `bench/pytorch.py`: 4 million rows, 16 workers, 32 idle cores | CPU-seconds | 132.1, 136.3, 127.3, 133.3 | 138.0, 133.3, 121.8, 139.7 |
| | Seconds | 44.0, 45.7, 42.7, 44.7 | 46.0, 44.2, 41.2, 45.7 |
| | Loss | 0.12152, 0.12102, 0.12102, 0.12109 | 0.12116, 0.12100, 0.12104, 0.12107 |
| `examples/torch_history.py`, which has a BatchNorm: 600,000 rows, 3 workers, a busy machine | CPU-seconds | 20.6, 21.5, 21.9 | 20.9, 22.3, 20.4 |
| | Loss | 0.5538, 0.5546, 0.5533 | 0.5526, 0.5545, 0.5514 |

The first job's median rose by 2%, which is within the runs' spread. A warm start with constants also reads the parent's tensors at submission, and starts the program up to twice more if one differs.

## Runs that end worse

[One run](pytorch.md#loss) from PyTorch's own initial values had ended at 0.11423, where the reference has 0.11287. Six more at b1716d3a, on 4 million rows of seed 77 with 16 workers and the same kills, gave 0.11277 to 0.11304. They ran without bfloat16 instructions, and six runs do not show that it cannot recur.
