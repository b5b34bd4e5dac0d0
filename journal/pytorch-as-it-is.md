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

## The finer rules

The manual states the rules that a user needs. These complete them.

- A `--param` is converted to the type of its argument. The types are `bool`, `int`, `float`, `str`, `Path`, a `Literal`, an `Enum`, or a union of those. If the constructor passes `**options` on, the base class gives the type. If nothing gives a type, `true`, `false` and numbers are refused, because they might be meant as text.
- An embedding table is frozen with `requires_grad_(False)`. The table's one parameter, `handle`, exists only to take such calls, and holds no rows.
- Unlike `deep`, a module never gets standing turns, and a short warm start gets no further cut in its learning rate. Nightjar does not know the module's loss, so it cannot damp the embeddings' updates. Instead, the number of round trips grows as the cube root of the rows.
- Servers hold parameters as float32 and embeddings as bfloat16, and `forward` sees exactly those values. Gradients travel as bfloat16 for matrices, and in 8 bits for embeddings.
- A worker calls the module's `train()` once, and a part that the constructor put in eval mode stays in it.
- A parameter that has no gradient in a step gets a gradient of zeros.
- Views of a parameter, and tied weights, follow the parameter, and their gradients add to its own.
- Running statistics are kept under `torch.jit.script` too. Old batches fade by `momentum` as in PyTorch, but the mean covers at least a fortieth of the job.
- The report and the gate score with a newly made module, as `nt.load` does.
- The columns of `labels=` have no scores, and are judged only in a sample of the input. The check `one-class` refuses a night in which such a column is always 0 or empty. `click-rate` refuses a night in which its share of other values jumps, as after a failed join.
- `--init` refuses a module that has changed. That includes a buffer, frozen parameter or plain tensor to which the code now gives other values, unless they are drawn at random: those keep the model's values.
- With `--event-time`, `predict`, `evaluate`, `nt.serve` and the gate add the levels to what `forward` returns, and a module that embeds the time is not corrected twice. [The levels' entry](module-levels.md) has their cost, and the reason why raw numbers are refused.
- To notice another `forward`, a model is published with its log odds for 16 made-up rows, and the module must reproduce them to within 0.01 plus 1%. Those rows hold no ids from your logs, and their numbers are quantiles of each column. A change that does not affect them goes unnoticed. `check_forward=False` skips the check. A model has no such rows if release 0.4.0 trained it, or if its `forward` fails on them or is random in eval mode.
- Two versions cannot share a trained tensor, but may share a global that never changes. `apply` refuses a scorer that polls, because the part that is passed to it must be of the same version as the embeddings.

State that is not kept would make a served model differ from the trained one, so Nightjar looks for it, and fails the job in these cases:

| The case | Example | How it is found |
| --- | --- | --- |
| An array differs between processes, or scores depend on another value that does. | `self.noise = np.random.rand(8)`, or a `forward` that follows the order of a set | Before its first step, each worker must score some made-up rows as the submitting machine did. If all processes agree by chance, a scorer that disagrees refuses the model. |
| Scores depend on something that training changes. | `self.steps += 1` in `forward`, used as a temperature | A worker calls `eval()` and `forward` at its steps 1, 4, 16 and so on, and whenever the remaining rows have halved. It then undoes what those calls did to the module. Outside the module's attributes, it notices only a change that moves the scores of the made-up rows. |

A wrong shape or a NaN also fails the job, and the message names the layer or parameter.

Running new code on the previous weights would not notice a bad change of that code. So after a change of code or `--param`, the check `worse` also compares tonight's loss with the previous report's:

- On the same held-out rows, it refuses a loss that is surely 0.5% higher.
- On other rows, it refuses a module that has surely lost 40% of its gain over a constant prediction.
- With `--no-worse`, it refuses any higher loss.
