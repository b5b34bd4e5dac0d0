# An embedding table's files

The deep night's model has a billion rows: 42 GB of keys and bfloat16 values, and 18 GB of keys and row state, besides the counts. Three things in the older layout would not do at that size.

- Keys were dealt by `hash % shards`. On another number of servers, each new shard has rows in every old part, so servers first exchange sorted pieces through storage: 10,000 files, and two more passes over the model.
- A scorer put each row into a hash table, under one lock, at about 64 bytes of index a row.
- Nothing could be found in a file without reading all of it.

## Options

These were weighed on paper. Only the last was built.

| Option | For | Against |
| --- | --- | --- |
| Ordinary blocks, and the exchange of pieces | No new code | All three problems stay |
| The server's hash table, written as it lies | Can be mapped | Empty slots are stored, the hash table's layout becomes a format, and it cannot be cut for other servers |
| A third file for each part | The simplest to map | Cleaning, verifying, rollback and the storage hosts' redirects would each have to learn of it |
| **Shards hold ranges of a hash, and ordinary blocks are sorted by it** | One order serves both the warm start and the search | The export must sort |

A file keeps the other matrices in a head with a checksum of its own, because a network's bands move between shards, and their reader must not pass through 400 MB of embeddings.
A directory at the end has each block's range and checksum, so a part of a file is verified as strictly as all of it. A shard reads its own blocks, and for each plane at most two that it shares.
A job with such a table, or with bands, writes one part for each shard: several parts are laid out like more shards, which holds only for remainders.

The first order that we wrote down was the hash itself, slot first. Rows would then reach a growing hash table in the order of its buckets, and pile up at its front. We saw that before running it, so the bits below the slot are multiplied once more.

**A scorer** keeps each part's keys and values as they are stored. While it loads them it counts where each stretch of two to four rows starts, and that is its whole index.
We first meant to store that list. But a loader reads every byte for the checksum anyway, and a list that it makes itself cannot be damaged. Models are still read, and not mapped.
To map one, `SortedRows` must address rows by block; all blocks of a table but its last have the same number of rows.

## Figures

Three cores of a 32-core machine at a load of 35 to 70, a local disk, and rows of 17 values from `bench/model_io/fill_model`. One run each. The tables had hardly any counts of ids without a row, which a real night's state also holds.

| | Size | Time |
| --- | --- | --- |
| Export of one shard, with its sync | 10 million rows, 600 MB: a shard of the deep night | 1.3-1.4 s. Sorting is 0.4 CPU-seconds for each of the two files |
| Three such shards at once, and read back | 1.8 GB | 2.4 s |
| Warm start of their nine replicas | On the same three servers; on four | 4.2 s; 3.6 s. That is about 1.3 CPU-seconds for each replica's 10 million rows |
| Loading for scoring | 442 MB of files | 0.15 s, 0.33 CPU-seconds, and 477 MB of memory |
| `lookup` from Python, with widening | Keys drawn evenly from 10 million | 44 ns a key |
| `dump` | 30 million rows | 14 s, 42 CPU-seconds |

The warm start first took 5.1 s and 5.8 s. Two changes followed its profile. States come in the order of the values, so they need no search: 3.5 of 20.4 CPU-seconds on three servers.
And a block that is wholly a shard's own is no longer picked row by row, which had been 3 CPU-seconds on four.

Each replica reads for itself, so storage sends the model three times. Copying from the primary would spare storage, but bring each server the same bytes, and later. It was not built.
One price is not measured: a cold table has its frequent ids side by side, since they came first, and a warm one has them scattered.
