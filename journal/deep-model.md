# The plain deep model

**c8c337fb is the first commit that trains a deep model from log files to a published model.** Later designs are measured against it.

It is plain on purpose: one lane, Adam, float32 arithmetic, one thread a worker, and a row for every id. It reuses the windows, turns, log and export of `lr`,
so it needed no new kind of log entry. The one new piece of replicated state is Adam's.

## How the figures were taken

Held-out log loss on 1 million later rows, after one pass over 4 million, one run each. Most come from `tests/reference/replay --model deep`, which has the product's
batches and tables but no cluster. The reference is sequential PyTorch, with batches of 2,048 rows, row-wise AdaGrad and Adam, and no linear term.

| Input | What it is | Reference | `fm` | `lr` |
| --- | --- | --: | --: | --: |
| World | A separate generator: pairs, triples and a small teacher network, with 3.5% clicks that fall by a tenth over the night | 0.13245 | | |
| Halves | The same, but each half of a number's octave has an effect of its own | 0.13244 | 0.13449 | 0.13607 |
| Pairs | `generate clicks --interactions 1 --correlation 0.3 --click-rate 0.1 --tail 0.01 --seed 5` | 0.28110 | | |

The defaults were chosen on these, so they prove nothing about other input. On Pairs the loss depends on when the network finds the planted pairs, and like settings gave 0.2718 and 0.2735.

## Where the optimizer runs

[Dense tables](dense-tables.md) have since replaced this, and the rule for steps below.

Workers that each run Adam and push differences would have needed no change to the servers, but their steps add up: with 16 workers that is known to give nearly a constant. So Adam is a rule of the row table, and makes one update of a window's sum.

- A read must reflect the open window, so it computes the update that the window's close would make. `Preview` and `Fold` share one function, and a test holds them to the same bits.
- Adam's correction for a short history needs β to the power of the updates. `pow` is not the same on every processor, so each row keeps the two weights that its means have gathered. A row that joins late, as a new column's does, is then corrected too.
- The rate follows the job's rows, which every replica counts from the same log. A snapshot stores the count only if a matrix has a schedule, so other jobs' files are unchanged.
  A schedule in windows was rejected, since slow machines change their number.
- A fifth of the simulator's seeds use Adam, and its audit compares the replicas' values after every step. The Spin model is unchanged, as replication is.

## What mattered for the loss

Each line changes one thing from: steps of 2,048 rows without delay, a rate of 0.002 that falls over the whole job, and layers that start at a deviation of 0.58 / √inputs, as PyTorch's do.

| Change | World | Pairs |
| --- | --: | --: |
| None (Pairs: rates of 0.001 and 0.003) | 0.13239 | 0.27568, 0.27568 |
| Rate 0.001 | 0.13241 | |
| **Layers start twice as large** | **0.13204** | **0.27196** |
| Embeddings start as noise of 0.03, not zeros | 0.13227 | 0.27510 |
| Four steps of 1,024 rows in flight (980 trips) | 0.13240 | |
| Those, in windows of two steps | 0.13228 | |
| Four steps of 2,048 rows in flight (490 trips) | 0.13246 | |

Then from twice the deviation, a rate of 0.0015, and four steps of 1,024 rows in windows of two:

| Change | World | Its calibration | Pairs |
| --- | --: | --: | --: |
| None | 0.13202 | 1.058 | 0.27181 |
| Three times the deviation | 0.13203 | 1.059 | 0.27433 |
| Twice the embeddings' rate | 0.13200 | 1.062 | 0.27255 |
| Embeddings start as noise | 0.13192 | 1.053 | |
| The network's rate falls only over the last 30% | 0.13207 | 1.061 | |
| **Embeddings' gradients fade over the last 5%** | **0.13195** | **0.993** | 0.27350 |

- The first layer's size matters because embeddings start at zero: their first gradients are in proportion to it.
- Noise in the embeddings gains 0.08%, and was left out. With zeros an unseen id adds nothing, rows can expire, and a server computes no noise for each new id.
- **Wrong guess, twice.** Predictions were 5% high under every setting. We blamed the planner for mixing the rows, and then the long fall of the rate. Neither was it.
  The error rose with the embeddings' rate: the frequent ids held the chance of the last few steps' clicks, and every run ended on the same rows.
- **Numbers are too coarse for Halves,** where the model ends at 0.1348, 1.8% above the reference. Long-tailed counts get one bucket an octave, and the reference has two. No setting moved that.
  Effects that jump at random between halves are the worst case. Finer cuts for `deep`, or the number itself as an input, are not built.

## The level

Three warm nights of 300,000 rows with 4% clicks, a daily cycle of ±0.35, a timestamp, a column that names the night, and three rare ids a row. Each is scored on the next day.

| Predicted over true clicks | Night 1 | 2 | 3 |
| --- | --: | --: | --: |
| c8c337fb, which keeps the last rows' level | 1.104 | 1.142 | 1.094 |
| With the level sample, and no gradient for constant values | 1.006 | 0.992 | 0.984 |
| `lr` | 1.003 | 0.990 | 0.982 |

The two changes were not measured apart. On this nearly linear input `deep` ends between 0.03% below `lr`'s loss and 0.16% above it.

The sample's rows are scored after they were trained, where `lr` takes their own updates out. To first order that leaves the mean prediction as it is, since clicked rows rise by what the others fall.
A sample that is held out of training would be exact, but then not every row trains the network.

The whole night's level is wrong under a drift: on World it is 6% high. Without a time of day, a drift and a cycle look alike, so such input keeps the last rows' level.

**Weekdays.** [`lr`](weekdays.md) compares each night's bias with the last. A network's level is spread over its weights, and Adam moves it freely. These were weighed, and only the last was built:

| Source of a night's level | Why not |
| --- | --- |
| The night's click rate | It counts twice what the day's mix of traffic explains. |
| The first steps' errors | They see only the night's first minutes. |
| Centred gradients, and a bias that takes the rest | Nothing would then hold the network's mean output. |
| **How far the parent's predictions for a sample of tonight's rows are off** | The parent's weights must be read once more. `train` did that at first, and workers now share it. |

Only a warm start with day columns or a whole night's level pays that.

## A small warm night

A fresh Adam moves every weight by the whole rate, whatever the gradient. A night of 2,000 rows took a model from 0.35% above the best possible loss to 1.17%.
With at least 30 windows of warm-up, the same night leaves it at 0.38%. Storing Adam's state was not tried.

## Steps

A step pulls and pushes 193,000 weights whatever its size, and each push reaches three disks. With `lr`'s rule of ten turns, a job of 4 million rows would have had steps of 125 rows.
So up to four steps are in flight, and more only once each has 4,096 rows.

## First trials

Small planted inputs, mostly with `--width 8 --layers 32,16`, one run each. "Before" is 656eb1c6's model.

**A night in order taught no hour.** With a cycle of ±0.33 the biases followed it, and the hours' embeddings got almost no gradient. The night's total was right, which hid it.

| Held-out loss on the next day | In order | Mixed |
| --- | --: | --: |
| One day of 300,000 rows (best: 0.3953) | 0.3990 | 0.3960 |
| Its calibration at midnight and at noon | 0.82, 1.34 | 1.05, 1.05 |
| The same, with 50 campaigns that drift by the hour | 0.4143 | 0.4112 |
| Seven days in 700,000 rows | 0.3944 | 0.3943 |
| The same, with those campaigns | 0.4179 | 0.4216 |

The first fix mixed all input with a time of day. The last line is why a history stays in order.

**A small night set the level alone.** After 200,000 rows, nights of 1,500 gave calibrations of up to 1.24, where `lr` stayed within 1.09. `lr`'s filter now serves here too, with the parent's mean prediction for tonight's rows in place of its bias.
Input that keeps the last rows' level has no such filter: one night of 1,000 rows moved it by 8%.

**Wide rows diverged,** from about 1,000 columns, since an error of the level moves every column's linear weight the same way. With s = 64 / columns, at most 1, and `--layers 64,32`:

| Loss | 300 columns, 20,000 rows | 1,000 columns, 8,000 rows |
| --- | --: | --: |
| Before | 0.4637 | 1.1914 |
| The linear weights' unit times s | 0.4417 | 0.5245 |
| **Times s², so their rate falls as s** | 0.4402 | 0.5183 |
| That, and the first layer's rate times √s, or s | 0.4408, 0.4428 | 0.5265, 0.5280 |
| `lr` | 0.4610 | 0.5072 |

**Row weights of 1e-14 taught little** (0.449 against 0.409), because the gradients fell below the servers' floors. Scaling only the network's gradients was tried first, and its test still failed. Workers now divide all of them by the series' unit.

**Epochs overfit at once.** On 60,000 rows with an id of 50,000 values, one, three and ten passes gave 0.399, 0.443 and 0.845, where a constant has 0.446. Three passes of `fm` gave 0.397.
Without `--eval`, the gate published the last, so more than one epoch now needs it.

| Held-out loss after 8,000 real rows, by default | `deep` | `lr` | `fm` | `deep`, 2 epochs |
| --- | --: | --: | --: | --: |
| Criteo | 0.4697 | 0.4696 | 0.4711 | 0.5066 |
| Avazu | 0.4106 | 0.4092 | 0.4088 | |

**Whole hours** from 0 to 23 did not count as a time of day, so some hours scored a quarter off. They now count, by the rule that the planner already had, and score within 5%.

## On public samples

`bench/public_samples.py FOLDER` at 965e26b4, with default settings. The models took turns on three Xeon cores of a machine at load 70. Each entry is one run's held-out log loss, and its seconds from launch to exit.
Jobs this small say nothing about the speed of training.

| Sample; rows trained, held out | Tuned logistic regression | `lr` | `fm` | `deep` |
| --- | --: | --- | --- | --- |
| Criteo; 8,000, 2,000 | 0.4701 | 0.4694 (1.24), 0.4695 (1.25), 0.4695 (1.23) | 0.4705 (1.32), 0.4705 (1.38), 0.4711 (1.39) | 0.4705 (1.13), 0.4695 (1.14), 0.4701 (1.22) |
| Avazu; 8,000, 1,999 | 0.4063 | 0.4090 (1.06), 0.4095 (1.07), 0.4092 (1.05) | 0.4092 (1.17), 0.4091 (1.07), 0.4096 (1.24) | 0.4122 (1.01), 0.4118 (0.94), 0.4121 (0.95) |
| a9a; 32,561, 16,281 | 0.3238 | 0.3237 (1.05), 0.3238 (0.99), 0.3237 (1.05) | 0.3220 (1.05), 0.3218 (1.06), 0.3216 (1.14) | 0.3246 (1.41), 0.3245 (1.05), 0.3246 (1.17) |

`deep` is behind `lr` by 0.1%, 0.7% and 0.3%, and ahead of `fm` only on Criteo's sample. On Avazu's it is 0.4% worse than in [the first trials](#first-trials); we did not look for the cause.
We have no real log of millions of rows, so its gain is shown only on generated ones.

The clicks were logged by Criteo Labs, for its 2014 Display Advertising Challenge, and by Avazu, for its 2014 click-through contest. Both samples are split in order. a9a is UCI's Adult (Becker and Kohavi), as John Platt binarised it.
The tuned learner is scikit-learn's, with its penalty chosen by cross-validation. None of the data is part of the project.

## On input that it was not tuned to

`generate ads` was written after the defaults were fixed. These are whole jobs at 66edcb15, with default settings and 1 million held-out rows.

| Rows, seed | Reference | `deep` | Above it | `fm` | `lr` |
| --- | --: | --: | --: | --: | --: |
| 4 million, 77 | 0.11287 | 0.11298, 0.11306, 0.11338 | 0.10 to 0.45% | 0.11481 to 0.11490 | 0.11678 to 0.11680 |
| 20 million, 78 | 0.11813 | 0.11820 | 0.06% | | |

c8c337fb gave 0.11308 to 0.11313 on the first, in runs that alternated with those, so the fading gradients gain nothing there. Both take 130 to 157 CPU-seconds on AVX2, which is 25,000 to 31,000 rows a CPU-second.
Runs differ because five workers read five places of a night whose campaigns begin and end. That cause is a guess.

## The finer rules

The manual states the rules that a user needs. These complete them.

Columns that are not categories enter the network in these ways:

- A number is [put into a bucket](../docs/reference/schema.md#features), and each bucket has an embedding. Neighbouring buckets learn together.
- A list's embedding is the sum of the embeddings of its distinct items, divided by the square root of their number.
- A [vector's](../docs/your-logs.md#vectors) numbers are inputs of the network themselves. An embedding beside them says whether the row has a vector.
- A `libsvm` row counts as one list, whose items are weighted by their scaled values.

Three rules keep the embeddings of frequent values steady:

- Their learning rate fades at the end of a job, so that they do not keep the noise of the last few steps. The fade covers the last 8,000 clicks, but at least 5% and at most 25% of the rows. [Rare values](rare-ids-fade.md) keep their full rate.
- Their updates are [damped](late-gradients.md) by the number of rows in flight. Otherwise many workers would all correct the same error, and overshoot.
- A value that nearly all of a job's rows have, such as the date, gets no gradient. The weekday is an exception from a series' second job on, so that nights can learn how a site does on Saturdays.

The network's learning rate has a schedule. The rate rises over the first 30 windows or more, and then falls to near 0 at the last row.

A network learns well only if its weights make [many round trips](dense-tables.md) from the servers to the workers and back. Nightjar plans 300 in each epoch, so a job of 3 million rows has about 10,000 in flight at once. Adam gets twice as many round trips, and input with few clicks gets fewer. A step has 256 to 32,768 rows, and a job gets no more workers than the rows in flight can keep busy.

A worker's `--threads` share each step. With three threads or more, further threads decompress and prepare the next rows. On one machine, the workers together have up to twice as many threads as there are cores, because [half of them are waiting](one-machine.md).

Workers multiply in bfloat16 on processors with AMX, and in [8-bit integers](whole-numbers.md) on those with AVX-512 VNNI or with AVX2 alone. Other processors use float32, as scoring always does.

If the rows have a time of day, or a column of hours from 0 to 23, the model is calibrated to the whole of its latest day. Input of under three days is then mixed, because a network that met the hours in order would not learn how they differ.

If the rows have no time of day, the job keeps their order. It counts the clicks in each eighth of its input, and where those differ beyond chance, the model's level follows the latest. It does not follow a rise that earlier jobs had too and that did not last, or a stretch that lies over 1 in log odds from the whole job, such as a last file of late clicks. A first night cannot tell a daily cycle from a drift, so give it `--level night` if it has one.

As the series grows, the network's learning rate falls to 0.58 times the first night's. In a job that is far shorter than usual, it can fall to a sixth.

In a second epoch, a rare id's embedding would already hold its row's label, so [each epoch starts the embeddings afresh](epochs-of-deep.md). A frequent value starts from a fraction of its last embedding: about a quarter for a value with 2,000 clicks, and never over half.

**Two lanes.** Most of a step's bytes are the embeddings of rare values, which gain little from being fresh. So in a large job they travel less often, in [a slow lane](two-lanes.md). A worker reads a *span* of several steps at once, pulls the span's rare values once, and pushes their gradients once. The network travels in every step, and so do the values that at least one in 1,024 of the span's rows has.

- By default a span has up to 262,144 rows, or four steps if those have more. `--span-steps N` sets its steps, and `--span-steps 1` turns the slow lane off.
- A span is shortened until it takes about 2 s to compute, and its rare values 4 s to travel. A span or a step also ends once its embeddings come to about 64 MiB from each server.
- Rare values travel in [4 bits a number, and small gradients in 1 bit](bytes-of-a-row.md). Stored rows and scores are not rounded in this way.
- The default `--staleness` is 16.

**Standing turns.** If three steps of every worker fit within the limit on rows in flight, no task needs to ask for [a turn](../docs/reference/learning.md#steps-and-turns). A step may then have up to 32,768 rows for each thread. If six steps of every worker fit, steps are half as long, a span has eight of them, and the default `--staleness` is 32.

A worker with standing turns holds three spans in memory. It pulls a span's rare values during the span before, so the staleness bound and `--min-count` act on those values one span later.

**Stand-ins.** With standing turns, a step does not wait for a late server if it can [reuse that server's reply to an earlier step](stand-ins.md). The old reply must meet the staleness bound for the new step. It may lack the updates of at most as many rows as the job has in flight, or three times as many if that server holds no part of the network. On average, a step's replies may lack 0.6 times the rows in flight. [`late_rows`](../docs/reference/watching.md) in the status says how many they did lack.

**Yielding.** A virtual machine can lose processor time to its neighbours, which Linux calls *steal*. A server on such a machine then holds the whole job back, so the worker beside it makes room:

- The worker *yields* if its machine loses a third of its time, and a shard with a replica there lags by a quarter of the rows in flight. It then pauses for up to 8 s before each span.
- It stops yielding in time to finish its splits together with the other workers. To keep those splits few, the master grants it only a quarter as much input in advance.
- If its machine gets under half the time that others do, it is granted nothing in the job's last 30 s.

**Processes.** By default each machine gets a worker for every eight cores or fewer. It also gets up to three servers, if `--ports` allows that and the job then has at most 100. A worker's arithmetic runs at niceness +5, so that servers go first.

More epochs help a small night whose columns interact. On 50,000 such rows, three epochs lowered the held-out loss by 1%, and forty by 3%.
