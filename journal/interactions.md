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
