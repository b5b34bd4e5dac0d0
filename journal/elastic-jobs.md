# Jobs that grow and shrink

**The problem.** A job kept the number of workers that it began with. One that started on a crowded cluster stayed slow when that emptied, and one that lost machines crowded its tasks onto the rest.

## Joining

A task that starts at clock 0 stalls every read. One that starts below a clock that a read has needed breaks the staleness bound in hindsight. Shards differ in their lowest clocks, and a step has one clock for all of them.

| Design | Verdict |
| --- | --- |
| Make all tasks at the start, and let something tick for those without a machine | Not built. Every shard would get a frame for each idle task and step, and the ticker could fail too. |
| The worker joins by itself: its Hello holds it, and its first step carries the highest answer | Not built. Its first read would wait for its own lower hold on another shard, so it needs a second round anyway. |
| **The master holds it on every shard, and then aligns it** | Built, in d01f1e88. Both phases ride on fences, and the session is unchanged: a Welcome already gives the clocks. |

The hold stops the others after `staleness` steps. So it begins only once the new process has reported, and a task gets no split before that. Processes report in any order, which is why a ledger also has tasks that are numbered and not yet held.
If all others retire meanwhile, the ledger's lowest clock stays at their highest, and does not become infinite.

`spec/join.pml` has eight switches that each break it. In `simulate --elastic`, readers also read the row of the next task to be numbered, and that task's first clocks are checked against those reads.

A new task starts at step 0, and not at the others' step. The ledger adds the steps that it missed when it compares tasks; otherwise the task would look behind for ever, and skip steps. Replies tell the present number of tasks, by which the pacer, the spans, the level sample and `lr`'s correction of drift divide.

## Leaving

A lost task cannot be dropped: a step may be on only some shards, or a span may lack its slow step.

| Design | Verdict |
| --- | --- |
| The successor finishes all that the task holds | That is up to 15 s of work, on a crowded machine. It remains for the end of a job, when no other task may be granted more. |
| The rest of a begun split goes to another task | Not built. A split would need a first record, in grants, cursors and custom parsers. |
| **The successor finishes the begun splits, and the others go back** | Built. The answers to a fence already say how many splits a shard has seen. `spec/leave.pml` is the model. |

Nothing decides whether a machine has gone for good. A task leaves if the job has more tasks than seats, and a machine that returns gets new ones. Each costs about 90 bytes of the master's state, so a job stops growing after 15,000 tasks.

Three kinds of task stay though they have no seat: one that has crashed or hung since its last progress, so that a bad split still fails the job; the last that may be granted splits; and one of the first before its first step, in which `mf` sets its mean.
A leaving task is placed even where memory is short, since everyone waits for it. So a job that loses most of its machines at once can run the rest out of memory. A drain [no longer can](sharing-audit.md#what-was-wrong).

The simulator found two mistakes. An old disk's uncommitted steps can reach into splits that were taken back, which the master took for a restored store. And a primary's report read the committed line of a task that only its tip had.

## Defaults

Steps, windows and shards are fixed for a job: dense windows count steps, and logs replay by them. So an elastic job is planned as a fixed one of its largest size, and the limit on rows in flight holds at any smaller one.
It starts with up to three servers on a machine, and [the usual rule for moves](placement.md) spreads them.

That costs `deep` processor time until it grows. On three agents of one core that never got company, with 4 million rows (2 million ratings for `mf`), two runs each at a load of 50:

| | Range | Its CPU-seconds | Those of 3 fixed workers | Its loss | Theirs |
| --- | --- | --: | --: | --: | --: |
| `lr` | 1..9 | 5.4, 5.2 | 6.4, 5.4 | 0.11679, 0.11680 | 0.11681, 0.11681 |
| `fm` | 1..9 | 18.0, 18.4 | 16.7, 19.4 | 0.11475, 0.11471 | 0.11476, 0.11478 |
| `deep` | 1..9 | 43.2, 43.5 | 35.9, 31.0 | 0.11250, 0.11247 | 0.11253, 0.11257 |
| `mf` | 1..8, asked for | 3.4, 2.8 | 1.7, 2.0 | 0.51610, 0.51610 | 0.51613, 0.51613 |

On a large cluster round trips set the pace, and we expect smaller steps to cost more there; that was not measured. At 5fde0656 a job without `--workers` got a range, planned for three times its cluster within 64 cores.
That default was taken out again: leaving tasks can still overfill a machine's memory, which no job should risk unasked.

A custom worker has more reasons to be asked. A released program may divide its work by `job.workers`, index rows by `task.id`, or tick a matrix in every third of its own steps. The last would deadlock at staleness 0 beside a task that began later.

## Figures

`bench/elastic.py DATA`: `deep` on 20 million rows of `generate ads`, from 3 agents to 9. Only three cores were at hand, so three agents shared each, on a host at a load of 30 to 90. One run a line, at d01f1e88 or just after.

| | Thousand rows a second, before and after | Gain | Busy cores after | A new machine trained after | Longest stall | Loss | A fixed job's |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Defaults: 9 shards | 162, 384 | 2.38 | 2.4 | 1.0 s | 0.64 s | 0.11804 | |
| Again | 149, 282 | 1.89 | 2.4 | 1.5 s | 0.36 s | 0.11800 | 0.11806 |
| Again, with the state in memory | 136, 346 | 2.55 | 2.5 | 0.9 s | 0.58 s | 0.11804 | 0.11801 |
| Again, with the scheduler, at 184041b6 | 123, 350 | 2.85 | 2.5 | 1.1 s | 1.03 s | 0.11804 | |
| `--servers 3` | 133, 253 | 1.90 | 1.7 | 0.9 s | 1.40 s | 0.11802 | |
| `--step-rows 2450` | 115, 305 | 2.65 | 2.5 | 1.2 s | 0.34 s | 0.11801 | |

The host's load moved the rows of a CPU-second by a third, so the busy cores say more than the gains. The fixed jobs on all nine agents kept 2.5 busy too. So the aim of 2.5 times the speed is neither shown nor refuted; it needs a core for each agent.
We guessed that turns were short, but smaller steps kept hardly more cores busy. The extra shards are needed.

With `examples/torch_clicks.py`, a new machine trained after 3.2 s, and the others waited 0.05 s at most. A module that compiles in its first step would hold them for that long.

## On a quiet machine

`bench/elastic.py` at 3fc37628, with nine agents on 18 hyperthreads and one disk, one run each. With 100 million rows, a new machine trained after 0.8 s, and the longest stall was 0.46 s.
But three times the machines gave only **1.63 times the speed**: 0.87 million rows a second, and then 1.42. Rows a CPU-second fell from 168,000 to 126,000. We did not find what else bounds it.
With 20 million rows the job had only four tasks when it was measured, and gained 1.38 times. Its loss was 0.02% below a fixed job's.

## The finer rules

The number of servers changes only by a [resize](../docs/reference/resize.md). So a job that starts on few machines may put three servers on one, and move two of them to machines that come later.
