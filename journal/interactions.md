# Crosses and the factorization machine

On clicks with planted interactions, `lr` had a log loss of 0.396 where the planted model had 0.349. Unless a line says
otherwise, figures are single runs of `replay` with 16 workers on 4 million such rows (`--seed 5`).

## Where crosses live

They could have been made in the models, from parsed rows, which would have left the parser alone. But parsed rows do not say which
list an item came from, and every scorer would have had to repeat the step. As columns of the schema they also get a
matrix, a table size and a warm start for nothing.

Our first comparison flattered us: Vowpal Wabbit's buckets differed from the planted ones, and it lost by 0.8%. With the same buckets its
tuned FTRL won by 0.19%. A third of that was collisions (0.36997 against 0.36975 with 2²⁶ weights), so a cross now counts as 16 columns
in the table's size, which gained 0.05% at 20 million rows and little at 3 million. Most of the rest is the rate (0.36965 at 0.1). We left that alone: the planted crosses all matter, while with 21 guessed
crosses a higher rate hurt both real samples (Avazu 0.4168 to 0.4199, Criteo 0.4799 to 0.4825).

## Plain or field-weighted

| Form | `replay` | `sequential` |
| --- | --: | --: |
| `lr` | 0.3960 | |
| Plain, the better of two settings | 0.3893 | 0.3902 |
| Field-weighted | 0.3647 | 0.3645 |

The plain form remains as `sequential --model fm --pair-rates 0 --pair-weight 1`, and is what `libsvm` input gets. The generator favours the
weighted form: 12 of 741 pairs interact, with both signs. The real samples are too small to tell the two apart. Published runs on Criteo and Avazu
rank them the same way, by far less. The weights also make the model safe where nothing interacts, as they start at 0.1 and may stay there.

## Which features get factors

| Option | Why not |
| --- | --- |
| Counts on the servers | A third key for each feature, and memory for each of billions. |
| Counts in each worker | The threshold would grow with the workers, and be lost in a restart. |
| A vocabulary from the sample | It misses whatever is not frequent in a few thousand rows. |
| A chance for each occurrence | Billions of features that are seen once would admit millions. |
| **A chance for each repeat within a step** | |

Only the last was built. Chances of 1/2, 1/8 and 1/32 gave 0.36470, 0.36474 and 0.36505. Its price is that a worker must ask for the factors of every
feature, and gets mostly zeros. Features that come in bursts, such as one user's rows, are admitted sooner than their count deserves.

## Settings

We expected factors to need more round trips than weights, as they do in `mf`. With 160, 80 and 40 the best losses were 0.36458, 0.36476 and 0.36531, and at 20 million
rows and 800 workers 160 was no better than 80. So `fm` has the 80 of `lr`; 40 would save a quarter of the processor time of a small job. Rates from 0.03 to 0.2
and first pair weights from 0 to 0.3 were within 0.3%. A penalty for each use of the factors did not help, nor did one on the pair weights.

Centring each column's gradients gained 0.07%, and keeps a constant column such as the date from taking effects that tomorrow's rows would lack.

Features that share one pair weight need smaller steps. With 100 in a row, the usual rate learnt nothing (0.466, against 0.464 without factors) and a
seventh of it reached 0.430. With 2,000 binary columns it cost 3%. So beyond 20 features the rate falls in proportion.

## The first factors

A test's night of 30,000 rows with three interactions scored 0.504 on an idle machine, and 0.584 on a starved one: one interaction was never learnt. We suspected the pacer, but the steps were whole.
`--staleness 0` cured it, so the cause was delay. Release 0.2.0 did the same with steps of 6 rows.

The factors started at a fifth of the learning rate. Probably the first interaction to grow then aligned them all, and its gradients shortened their steps before another could start. Larger noise gives each a start.

| Deviation, over the rate | Of 100 seeds at the greatest delay, stuck | Real starved jobs, stuck | 2M rows with interactions, 16 workers | 200,000, 2 workers | 1M without, 16 workers |
| --- | --: | --: | --: | --: | --: |
| 0.2, as in 0.2.0 | 78 | 24 of 30 | 0.36932 | 0.39486 | 0.39219 |
| 0.6 | 18 | 0 of 6 | 0.36927 | 0.39441 | 0.39224 |
| **1** | 9 | 0 of 32 | 0.36934 | 0.39450 | 0.39224 |
| 2 | 9 | | 0.36945 | 0.39495 | 0.39227 |
| 4 | | 0 of 6 | 0.36987 | 0.39636 | 0.39232 |

At 1, a9a gains 0.06%, Avazu's sample loses 0.01% and Criteo's 0.16%, in one replay each. Several epochs overfit sooner: on 50,000 weighted rows of pure noise, the loss after 1 to 4 epochs is 0.1743, 0.1773, 0.194 and 0.245, against 0.1743, 0.1769, 0.184 and 0.217.
We did not find why the last 9 seeds stick. On this night no column says anything alone, which is the hardest start.

## Speed

| Change | CPU-seconds for 60 million rows |
| --- | --: |
| Plain loops, left to the compiler | about 800, scaled from `replay` |
| Blocks of 16 rows as a matrix product, in Highway | 180 |
| One slot for a column's features without factors; gradient beside the factors; prefetching | 159 |
| `lr`'s hot-key columns for numbering; pair gradients from as few as one block in eight | 136 |
| 80 round trips, with 16 workers for 12 and other changes to the engine | 114 |

`lr` took 35. The two products need about 2,400 fused operations on eight lanes a row, a third of a microsecond as measured. Sampling
the pair gradients from the start cost 0.16% at one block in four, so it sets in over the first 14 million rows. Still to try: replies that leave out absent rows, and one numbering for weights and factors.

## Quality in 0.2.0

Held-out log loss with defaults, after 20 million rows of `generate clicks --interactions 1`, whose planted model has 0.34626. The pairs are
`C1:C2 C1:C5 C2:C14 C3:C9 C5:C6 C7:C17 C8:C20 C10:C17 C11:C14 C13:C23 C6:I2 C8:I7`, each with a product of four planted factors. The yardstick is the same model, updated after every row and
tuned. One run each, with `--seed 2` and a million held-out rows; `bench/quality.py SCRATCH --cases crosses fm fm-plain` makes such comparisons.

| Model | Workers | Nightjar | Sequential | Difference |
| --- | --: | --: | --: | --: |
| `lr` | 16 | 0.39400 | 0.39397 | +0.01% |
| `lr`, with the twelve crosses | 16 | 0.36009 | 0.35959 | +0.14% |
| `fm` | 16 | 0.35608 | 0.35553 | +0.15% |
| `fm` | 800, replayed | 0.35647 | 0.35553 | +0.26% |

Without column weights, the model gains a fifth as much over `lr` on such data. Where there is little to find, `fm` stays close to `lr`:

| Data | `lr` | `fm` |
| --- | --: | --: |
| 60 million generated rows without interactions | 0.38007 | 0.38010 |
| 8,000 rows of Criteo's Display Advertising Challenge | 0.47128 | 0.47130 |
| 8,000 rows of Avazu's click-through contest | 0.40976 | 0.40998 |
| a9a, from UCI Adult | 0.32442 | 0.32377 |

## Speed beside peers, in 0.2.0

Thousands of rows from text for each CPU-second of all processes, from launch to exit, on a busy 32-core Zen 5 machine.

| Job | Nightjar | Peer, on the same rows in its own format |
| --- | --: | --- |
| Twelve crosses, 3 million rows: `bench/crosses_versus_vw.py` | 410 | Vowpal Wabbit 9.10: 53 |
| `fm`, 4 million rows, on four cores | 295 | xLearn 4c240aa, plain form of rank 8, one thread: 101 |
| `fm`, 60 million rows, with 16 workers and evaluation | 526 | |

With the crosses, Nightjar's defaults reach a log loss of 0.3716, and `--learning-rate 0.1` 0.3712. Vowpal Wabbit's usual rule reaches 0.3727 at the best rate tried, and its tuned FTRL 0.3709.

A repeat within a step admits a feature with a chance of 500 / √rows, or 1/4 if that is less. After 20 million generated rows, 7 million features had a weight and 192,000 had factors.

## The finer rules

The manual states the rules that a user needs. These complete them.

In a series of under 120,000 rows with under 20 features in a row, the factors [start learning more quickly](bugs/fm-sticks-on-pure-interactions.md). So 30,000 rows of six columns are enough to find an interaction whose columns predict nothing alone. Wider rows and `libsvm` need more rows for that, or a `--cross`.
