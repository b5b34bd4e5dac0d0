# Replies that stand in

## The problem

Every step of the [deep night](deep-night.md) waited for the replies of all 100 shards, and at any time a few machines lose half of their time to neighbours. Workers computed for a fifth of the time.
[Longer steps](deep-night.md#the-second-night) had not helped, and had cost 0.15% of loss. What the loss needs is a bound on the rows by which a gradient is late, so waiting less must not make the network's weights older on average.

## The design

A task still pulls the fast lane from every shard in every step. But it goes on as soon as each shard has answered that pull, or has answered an earlier one well enough. `core/session/stand_ins.h` has the rule.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How does promise 3 hold? | A reply says by how much the read's clocks could have been higher. So it is exactly the answer that a later read would have got at that moment. | Reading at a higher clock in the first place. It needs no new field, but each empty step with which a task catches up would void its replies. |
| What limits a reply's age? | Rows, which are what costs loss: at most the shard's limit for each reply, and 0.6 of the job's rows in flight on average. | Three steps, as was planned. That leaves out a shard's uncommitted rows and a worker's pauses, and suits only one size of step. |
| What if they are older? | The step waits for fresher replies, and at worst for all, as before. A slower job has fewer uncommitted rows, so this regulates itself. | |
| How far may a shard lag? | By the rows in flight if it has a part of the network, and else by three times that. | One limit for all. Only 14 of 100 shards have a part, and the others hold frequent ids, whose steps are [damped](late-gradients.md). |
| A new span has other frequent ids | They are pulled with its rare ids, and again with the last two steps before it. | Carrying values over by key, which needs a second path through decoding. |
| Open pulls | One for each step, ten at most | One for each shard. It spares a slow shard a few small replies, but the worker would have to ask again when a late reply proves too old. |

A healthy shard's reply is now two steps old when its gradient arrives, and not one. So steps are half as long as before, and spans and the bound have twice as many.

A worker also holds three spans in place of two. With two, filling, pulling and computing had to fit into the time of two spans together. Now each has a span's time.

`spec/reuse.pml` was written first. It fails if any reply may stand in, if spare ticks count uncommitted steps, if one shard's serve for another, or if a reply's age leaves out empty steps.
In the simulator, a reply stands in for a late one in 8% of the seeds, and the audit checks each value against the clock of the step that used it.

## Choosing the limits

From the model of the night's data path that [the rig](pace-rig.md) was built to check, with half the bytes, backups that apply aside and three spans. It has no faults, and its error on real runs was 16%. Two seeds each.

| | Million rows a second | The network's gradients are late by, in million rows |
| --- | --: | --: |
| No stand-ins, steps of 131,072 rows | 41.6, 38.0 | 19, 21 |
| Stand-ins, steps of 65,536, a mean of 20 million rows at most | 45.8, 45.9 | 17, 18 |
| That, and shards without the network may lag twice as far | 48.3, 48.1 | 18, 19 |
| That, and slowed workers [yield](yielding.md) | 53.3, 52.5 | 19, 19 |
| With yielding, and all shards may lag twice as far | 53.7, 52.3 | 19, 19 |
| With yielding, and steps of 43,690 | 52.5, 50.8 | 19, 18 |
| With yielding, and a mean of 26 million | 57.5, 55.0 | 24, 23 |

By the same model, the night that kept its loss was 20 million rows late, and the one that lost 0.15% was 35. We took 24 as the limit, which the mean stays below.
Three times for two is a guess: real commits took 1.7 s at the slowest 1%.

## In the rig

Nine machines on a quiet host of 32 cores, before the slow lane's bytes were halved. Million rows a second, over 8 s each:

```sh
bench/pace/run.py --machines 9 --files 6 --seconds 8 --seed SEED --periods 0.5 0.3,0.45,0.6 1
```

| | Seed | One machine at 0.5 | Three at 0.3, 0.45 and 0.6 | None slowed |
| --- | --: | --: | --: | --: |
| Before, 718e17f3 | 1 (noisy host) | 1.55 | 1.40 | 2.27 |
| | 2 | 2.31 | 1.77 | 3.28 |
| | 3 | 2.32 | 1.47 | 3.10 |
| Stand-ins, three spans and yielding, a77fdab1 | 1 (noisy host) | 1.91 | 1.40 | 3.49 |
| | 2 | 2.74 | 1.86 | 3.61 |
| | 3 | 2.89 | 1.53 | 3.94 |
| That with `--hide-steal`, so that nobody yields | 1 (noisy host) | 2.32 | 1.83 | 3.26 |
| That with `--span-steps 15` | 3 | 2.64 | 1.67 | 3.72 |
| Steps of 133,333 rows, which by a slip took turns | 2 | 2.23 | 1.74 | 3.58 |

- With no machine slowed, nobody yields, so stand-ins and the third span gain 18% together. They were not measured apart.
- With one machine at half its speed the gain is 22%, but **that machine still costs 25%, where 10% was the aim.** Its relay is 86% full. With three slowed machines nothing is gained, for the same reason.
- The run with turns is as quick as stand-ins where no machine is slowed. So nine shards are too few to show what waiting for the slowest costs.

**Loss.** 10 million rows of `generate ads`, two workers on a busy machine: 0.119593 and 0.119606 with six steps of each task in flight, against 0.119595 and 0.119628 with three.
The short steps, of 2,700 rows, took 15% more processor time. By default no step is halved below 24,576 rows on eight cores, and the cost there was not measured.
An eighth of the night, on real machines and with all other changes, gave 0.10959 against the best of 0.10958. Half of its tasks had ended 2.8 s before the last.

**A wrong count.** At first a step that needed no new reply was timed only after the next had taken its weights. So `late_rows` left out the time of such a step, and the eighth's median `compute` was 7 ms.

## What was not built

- **Encoding a span's push beside the next span.** The plan put it at 0.18 µs a row. In a job of 10 million rows it took 0.5% of all processor time, or 0.03 µs. With a row for every id, and signs for small gradients, it took 0.12 µs.
- **Taking splits back from a live attempt.** In a real night, half of the tasks ended at 1,017 s and the last at 1,021 s, at a fifth of the wanted speed. That is too little for a new rule in the grants.

## An open suspicion

A night of steps without stand-ins lost 0.23% on harsh hosts, although its round trip of 1 s held only 12 million rows. So lateness is not all that costs loss.
A primary closes the network's window with every log entry, and Adam adds up the squares of those parts. Where a window's parts agree, that sum is below the square of the whole, and the step is larger by up to the root of their number. Waiting reads close more entries. This was not tested, and the 0.23% [came from another set of held-out rows](where-the-time-goes.md#the-nights-at-c991e92e).
