# A new network with the old embeddings

## The problem

`--init` needs the same layers, labels and module. So one more column in a module threw away the embeddings too, which hold nearly all that a series has learnt.

## What it gains

`bench/borrowed_tables.py --rows 500000`: a series learns five nights of `generate users`. The sixth is then learnt with `--layers 128,64,32`, with one or two seeds.

| The sixth night | Log loss | AUC | Calibration |
| --- | --- | --- | --- |
| From nothing | 0.16175, 0.16156 | 0.650, 0.652 | 0.998, 1.003 |
| **With `--init-tables`** | **0.15406, 0.15421** | 0.720, 0.719 | 0.994, 1.002 |
| The series itself, with its old network | 0.15383 | 0.721 | 0.995 |

So the loss is 4.7% below a cold start's, and after one night 0.2% above the old series'. Modules were tested, but not measured.

## The optimizer's state

We expected the rows to need large steps again, to suit the new network. They do not: it is the network that adapts, and its first gradients are noise.

| The rows' sums of squares | Log loss |
| --- | --- |
| Dropped | 0.15476 |
| A tenth of them | 0.15423 |
| **Kept** | **0.15406** |
| Kept, and late gradients damped as in a series of the lender's age | 0.15411 |

The last is within the noise, so nothing of the lender's age is kept but the rows' stamps.

## Rows that the lender has learnt

The natural first try of a new architecture is on last night's files. Those rows' labels are in the embeddings, and the new network [learns to read them there](epochs-of-deep.md). That gave a loss of 0.16100 and a calibration of 1.082: nearly all of the gain is gone, and only held-out rows show it. So such files are refused. They are known by place, size and time, so a copy passes.

## How the rows travel

| Option | Verdict |
| --- | --- |
| Each server reads its slots from the lender, as with `--init` | Not built. It is faster for a large table. But the lender must then be held against cleaning for as long as any replica or continuation may start, and all of that code follows `init`. |
| **The submitter copies them into the scratch files that `from` has** | Chosen. Restarts, continuations and cleaning already know those files. |

The price is one pass of the tables through the submitting machine, once in a series' life. It was not measured on a large table.

## Values must find their rows

A number's buckets and a category's spelling are settled by a series' first night, and they decide the keys. A new series would settle its own, and most rows of numbers would never be found again. So the lender's columns are given to the schema as *absent* ones: those keep their encodings, but may be left out or given another type. Crosses, times and vectors are not lent, since their keys depend on no such choice.

## `from` in a module's job file

`run` told a custom worker from a module by whether the job file has `[[matrix]]` tables. Tables with only a name and a `from` now suit both. So the program is asked for its module first, and is a custom worker if it describes none.
