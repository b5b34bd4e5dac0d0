# A worker's arithmetic for the deep model

**The problem.** c8c337fb trained 28,000 rows a CPU-second, on one thread a worker, in float32. The network costs 1.16 MFLOP a row, and a step had to be computed within the few milliseconds that a round trip allows.

Figures are ns a row from `bench/deep_bench`: 39 columns, steps of 8,192 rows with 8.5 distinct ids a row, the default network. The machine is a 2.1 GHz Xeon (Emerald Rapids) virtual machine at a load of 15 to 40. Its neighbours matter: a loop of nothing but
AMX loads and products took between 9 and 35 ns a product within three minutes.

[Folded columns](folded-columns.md) and [a profile of the whole job](deep-speed.md) have since changed the packing and the sizes of groups.

## The products

| Learning | ns a row |
| --- | --: |
| float32, AVX2 | 25,000 |
| float32, AVX-512 | 14,500 |
| bfloat16, AVX-512 | 24,400 |
| bfloat16, AMX | 5,950 |

- **Wrong guess:** that bfloat16 on vectors doubles float32 everywhere. It does on AMD's Zen 5. This Xeon runs `vdpbf16ps` at under a third of the rate of its FMA, so Intel's processors without AMX keep float32.
- **A library or our own.** Highway 1.0 has neither instruction, so the choice was oneDNN or 150 lines of intrinsics. Through PyTorch, in the same minute, oneDNN took 63 ns for each tile product of the first layer at 96 rows, 49 at 256 and 39 at 4,096, with its packing.
  Ours took 50 at 96 rows, and 10 more for packing. At equal speed, we did not want oneDNN's size and its OpenMP runtime in every package. Float32 stays on Highway.
- One network serves all three, since a `Multiplier` hides how its factors are packed. Activations therefore pass through float32, and packing them costs 680 ns. Fusing that into the gather would save at most half of it.
- Scores are always computed in float32, so that a model gives the same score on every machine, to rounding. That takes 4,500 ns.

| Change, each by itself | Before | After |
| --- | --: | --: |
| Packed tiles lie end to end, not in strided rows (the products alone) | 4,070 | 3,800 |
| Prefetch the next row's embeddings | 5,540 | 5,160 |
| 192 rows at a time, not 96 | 5,160 | 4,930 |
| Huge pages for the heap (not kept) | 5,730 | 5,550 |

We expected a factor of three from the first, since the bare loop had just run at 10 ns a product. It ran at 30 the next time.
Spacing the columns' ids an odd number of cache lines apart did not move the gather, whose time was in rows that span two lines.

## Threads

A `Crew` shares a step's rows in groups of 192, to whichever thread is free, so a thread that loses its core delays a step by one group. The sum's order then varies, as the order of pushes always has.

Threads must not add to one id's gradient at once. These were weighed, and the last was built:

| Way | Cost |
| --- | --- |
| Keep all rows' slopes, and then scatter by column | 2.5 KB a row through memory, twice |
| A whole copy of the gradients for each thread | Threads × all distinct ids, most of which a thread never sees |
| **Ids that occur once get their gradient in place of their value. Only the others have a sum in each thread** | Threads × the ids that repeat, about a quarter |

Numbering the ids stays on the thread that parses the next step, at 500 ns a row with their counts. Each column has a table of its own, which stays in cache.

## Cross layers

They have rank 64. A full 624 × 624 layer would cost twice the rest of the network. The second half is stored transposed, so that a warm start with a new column moves only rows.

## Whole jobs

On 32 AMD cores without AVX-512, alternately, three runs each. The input is 4 million rows of `generate clicks --interactions 1 --tail 0.1 --click-rate 0.034 --seed 912`. This compares all changes together.

| | c8c337fb | 12fc4740 |
| --- | --: | --: |
| Seconds | 29 (27-35) | 10.7 (10.2-10.9) |
| CPU-seconds | 125 (119-135) | 97 (93-98) |
| Held-out loss | 0.1314-0.1318 | 0.1306-0.1312 |
| `predict` of 500,000 rows, seconds | 1.3 | 0.44 |

There the products are float32, as before, and take most of the time. `lr`, `fm`, `count` and `mf` each took 2 to 4% longer at 0cdace60 than at b86985e, in four alternate runs.

The peers' speed depends on the neighbours too. One PyTorch process did 98,000 rows a CPU-second on the busy Xeon, and 203,000 when it was alone there. Our job keeps several cores busy by itself, so that comparison may favour the single process. We did not test that.

The PyTorch example, with 16 workers of which three were killed, and a server, did 98,700 rows a CPU-second on the quiet Xeon (20 million rows, seed 905, 36ee300c, one run). Its loss was 0.11496, and the reference's 0.11500.

## The finer rules

The manual states the rules that a user needs. These complete them.

- AMX passes slopes back in 8 bits.
