# Counting the ids that have no row

## The problem

On long-tailed logs, 96% of the ids occur once. With a row for each, a night of 12 billion rows would need 12 TB in three replicas.
So an id gets its row at about its Nth occurrence, and until then must be counted. The counts have to:

- admit every id that occurs 2N times, and under 1% of those that occur fewer than N;
- outlive a failover, a job, and a warm start on another number of servers;
- suit a night that is a thousand times larger or smaller than the last;
- fade, or over months they would admit everything.

## Options

Only the last was built. The others were ruled out on paper.

| Design | Why not |
| --- | --- |
| A filter in each worker | Each sees a share of the rows, and loses them when it dies. |
| Counts on the primary alone, with its decisions in the log | A failover loses them. The primary also logs a step before it has applied the earlier ones, so it would need counts that it can take back. |
| A counting Bloom filter, one cache line for each id | The plan at first. It needs the number of ids beforehand, which a custom worker cannot give, and too low a guess admits far too many. It cannot grow: copying a block into two keeps its load. |
| Fingerprints in 16 bits | Half the size. But 13 bits against the 24 others in a line merge 0.3% of the ids, and each doubling adds to that. |
| **Fingerprints of varying length in 32 bits, in pages that split** | Chosen. |

## The design

`core/table/id_counts.h` has the layout. A page of 4 KB splits when it is 7/8 full, so there is no estimate, and no pause.
A split takes one bit from the entries that are there, while new ones get all 24. So each doubling adds the same small error, instead of doubling it.
An entry that would be left with under 12 bits is stored twice, so no count is ever dropped for room.

Counts are replicated state. Every replica counts the logged keys itself, and so admits the same ids at the same step. No new kind of log entry was needed.

A fingerprint cannot tell `hash % shards` for another number of shards. So an embedding table is sharded by 14 bits of the hash, which every fingerprint begins with.
Exported counts are rows under made-up keys whose hashes spell that prefix, and the code that deals rows to shards needs to know nothing of them.

Every count falls by one every third day with a job. Halving was the first thought, but it levels off: an id that comes once a night would never reach 5.
With a fall every third day, an id is admitted if it comes twice the threshold within a week, for any threshold. One that comes every third day or less never is.
The slots take turns, so ids seen once take up two nights' worth of entries at a night's end, and no more.

## Measured

`bench/embedding_bench`, three shards, a threshold of 5:

| | |
| --- | --: |
| Memory for 20 million ids without a row | 137 MB, 6.9 bytes each |
| Of those, admitted after 4 occurrences each | 0.04% |
| Such an id in a push and in the log | 9 bytes |
| In a reply | 1 bit |

When two ids share an entry, one is admitted early, and the other starts again from 0. It still has its row by 2N - 1.

## What went wrong

- A checkpoint holds the pages' lines under their numbers, and the check that stored keys belong to the shard refused them. The unit test had one shard, and passed. The simulator found it.
- Imported counts come in the order of their hashes. A page would fill with near neighbours and then split many times, costing its entries as many bits. So an import splits first. At first it did so only for pages narrower than a slot. With 2 to 7 million counts in a shard, entries then ran out of bits and doubled without end, and the sixth of a week of warm nights ran out of memory.

## Left undone

Steps change the lines at random, so a delta checkpoint holds nearly all of them. An export took 4.6 bytes for each counted id, which on a long tail can match the rows' size. It has [another form](deltas.md#counts-of-ids) now.
