# Dense tables, Shampoo, and the size of a network's steps

In [the plain deep model](deep-model.md), Adam was a rule of the row table. Each worker's whole gradient reached three disks, and each read computed the open window again.
Adam needed about 800 round trips, so a job of 4 million rows had steps of 1,250 rows, each of which carried 193,000 weights both ways.

Losses are held-out log loss on `generate ads`, one run each: 4 million rows with seed 77 unless stated, where sequential PyTorch has **0.11287**. Like runs differ by about 0.0001.
The defaults were chosen on this input. "Replay" is `tests/reference/replay`, at a time when embeddings were still under plain AdaGrad.

## What is logged

The primary adds a window's gradients up, and logs one sum in the entry of their steps. The replicated table therefore has no open window, and a read is one conversion.
Sums were already a kind of change, so replication and the Spin model are as they were. The simulator checks that each shard's windows cover its steps exactly, that Adam's sums equal the pushes, and that replicas have the same bits.

| Where Shampoo runs | |
| --- | --- |
| Roots are logged, and each replica multiplies | Three times the products, in a fixed order of operations, and roots in every snapshot. Not built. |
| The primary logs new weights and momentum | Two to six times the bytes, and a second state, ahead of the committed one. Not built. |
| **The primary whitens the sum, and each replica runs Adam on that** | The log is as for Adam. Statistics live on the primary alone. |

The last is not the published rule, which whitens the momentum and gives the result the length of Adam's step. That was tried in a throwaway patch, and was no better (below).
The price: an update depends on how long its primary has led, and on when a thread delivered the roots. Replicas still agree to the bit, but two runs do so only with `--optimizer adam`.

- A window counts steps, since a custom worker's may have no rows. One that an entry cuts short scales the step and both decays by its share.
- Bands of 64 neighbouring rows lie on one shard. With rows dealt singly, a block's contents, and so the loss, would depend on the number of servers.
- **Keyless sections and a shared reply were planned, and dropped.** Keys are 1% of a network's bytes, and encoding all replies and sums takes 0.2% of a job's time.

By `perf`, at 20 million rows, the dense path of all three replicas takes 2.5% of 143 CPU-seconds, or 180 ns a row: 72 for products and roots, and 69 for Adam. The machine had a load of 60 on 32 cores.

## The rule

Replay, with 244 round trips: four steps of 4,096 rows in flight, in windows of two. The rate is 0.004 and is reached after 1% of the rows, unless stated.

| | Loss |
| --- | --: |
| Adam; at a rate of 0.003 | 0.11356; 0.11316 |
| Whitened sums, with a ridge of 1e-5 | 0.11321 |
| 1e-4, 1e-3, **1e-2**, 3e-2, 1e-1 | 0.11299, 0.11298, **0.11289**, 0.11296, 0.11289 |
| Whitened momentum, with 1e-5 and 1e-3 | 0.11296, 0.11286 |

| With a ridge of 1e-2, at a later commit | 0.11285 |
| --- | --: |
| **30 windows of warm-up**; Adam with those, at 0.003 | **0.11271**; 0.11291 |
| β1 of 0.5, of 0 | 0.11303, 0.11454 |

- **Wrong guess:** that the ridge only guards against division by zero. With 1e-5 Shampoo gained nothing. Probably a few dozen windows say too little about the weakest directions.
- A rate of 0.007 gave 0.11345. From there, roots every 16 windows and not 64 gave 0.11364, and statistics from every fourth window 0.11352. Every third is used.
  Scaling a block to its own gradient's size, and not the usual size, gave 0.11397.
- **Delay costs more than window length.** Windows of one step, at the same rate, gave 0.11658. So a read now waits until its shard has the windows that the keeper of turns had. A slow disk would otherwise add up to two. That guard's own gain was not measured.

## How many round trips

| Replay, with about 30 windows of warm-up | Shampoo | Adam |
| --- | --: | --: |
| 122 trips: four steps, in windows of one (at half the rate), two, or four | 0.11393, 0.11322, 0.11321 | 0.11385 (two) |
| 122 trips: two steps, each a window | 0.11306 | |
| **300 trips:** two steps, at rates of 0.003, 0.004 and 0.006 | 0.11271, 0.11270, 0.11274 | 0.11296 (0.0025) |

Two steps in flight are both the cheapest and the best. Whole jobs, with embedding tables and two lanes:

| Rows | Reference | Trips | Rows a step | 1 worker | 3 | 24 |
| --- | --: | --: | --: | --: | --: | --: |
| 4 million | 0.11287 | 180 | 11,100 | | 0.11293 | |
| | | **300** | 6,700 | 0.11258 | 0.11250 | 0.11252 |
| 20 million, seed 78 | 0.11813 | 308 | 32,500 | | 0.11810 | |
| | | **513** | 19,500 | | 0.11807 | 0.11803 |

The default is 300, and beyond 4 million rows it grows as the cube root. That leaves a margin of 1.7 for other traffic. It gives 1,500 at 512 million rows, where a separate simulation of whitened momentum needed 1,400, and 4,300 at 12 billion. **Nothing above 20 million rows was run.**

**Small jobs** keep the 300. At 100,000 and 500,000 rows, Shampoo gave 0.13033 and 0.13101, and Adam 0.13016 and 0.13104.

**A warm night** of 4 million rows, after one as large, gave 0.11854. Half the rate gave the same, 120 trips 0.11857, and Adam with 960 trips 0.11858. So a large warm job gets down to a third of the trips.
A third of the rate was too little: the gate refused a small weekend night for its training loss, probably because the level followed too slowly. The rate now falls with the root of that share.

**Large steps spoilt the level.** Embeddings' steps faded over the last 5% of the rows, which were now 30 steps. Predicted over true clicks were 1.031 with one worker and 0.981 with three. Fading over a quarter gave 1.013 and 0.992, at the same loss.

## What a trip waits for

`stage_times`, as medians in milliseconds, on a busy machine whose one disk holds all nine replicas:

| | Network | Compute | Queue | Sync | Replication | Apply | Round trip |
| --- | --: | --: | --: | --: | --: | --: | --: |
| `--layers 8 --width 2 --step-rows 128 --workers 2` | 0.25 | 0.4 | 0.06 | 2.8 | 3.4 | 0.07 | 4.8 |
| 4 million rows, one worker, five cores | 1.2 | 11 | 0.7 | 8 | 11 | 0.2 | 27 |

A light trip is nearly all disk. A full window used to wait for the entry before it to commit, and now travels meanwhile; that was not measured by itself.
Two waits remain that only real machines will show: a turn takes a network trip before its read, and a step above 256 KiB takes one to announce itself.

## The finer rules

The manual states the rules that a user needs. These complete them.

- `adam`: a window that a commit cuts short takes a smaller step.
- `shampoo`: a new primary estimates its blocks' statistics afresh.
