# Two lanes

**The problem.** A network needs thousands of round trips, so steps must be small. But a small step repeats its ids: on long-tailed logs, 4,096 rows have 8 distinct ids a row, and 262,144 have 4. Each costs a lookup, three updates and three disks.
Simulation had shown that only the network and the most frequent ids need the short trip.

## Designs

| Design | Verdict |
| --- | --- |
| Each lane has shards, ledgers and a session of its own, as was planned | Not built. Fences, recovery's proof of a disk, placement and the final check all assume one sequence of steps for each task. Ids that become frequent would need a second row. |
| One sequence. Every step moves the cursor, and also says how far the slow lane has got | Not built. The master frees a split once the cursor has passed it, and a step's summary is in stored logs. |
| **One sequence. Fast steps leave the cursor alone, and the slow step moves it** | Built, in 63f32d7d. |

A ledger gains two numbers for each task: the open span's end, and the rows of its fast steps so far. Nothing changes in replication, fences or grants.

**Frequent is decided anew in each span,** from its own counts, and both lanes use one table. So no row moves, and a new campaign takes the fast lane from its first span.
That makes the span's bounds matter: a successor that ended the span elsewhere would find other ids frequent, and give some of them a row twice or never. We first meant to derive only the rows from the ledger, and saw this while writing the Spin model.
`spec/lanes.pml` fails without the end (`FORGET_SPAN_END`), and if either number comes from the wrong shard.

A successor computes the span's first rows again, for the slow lane only. It does so last, so that the other tasks need not wait for it.

Each fast step sends a frequent id's count for the whole span. That overcounts, so an id is frequent only if the span admits it anyway.

**What it does not give.** Fast steps still go to every shard, and share its log with the slow lane. If that binds at 100 shards, the session could hold back frames without keys, and frequent ids would need shards of their own.

## Figures

One run each, at commits between 63f32d7d and adf104e4.

| | One lane | Two |
| --- | --: | --: |
| 20 million rows on one busy machine; Adam, a row for every id. Rows a CPU-second | 85,600 | 95,900 |
| Its held-out loss (the reference: 0.11813) | 0.11828 | 0.11818 |
| [12 real machines](deep-night.md), steps of 32,768 rows, spans of 8. Million rows a second | 2.63 | 3.23 |
| Their rows a CPU-second | 112,000 | 120,000 |

One lane stays, as a span of one step: it is what small jobs and the other models use.

The threshold of one row in 1,024, the span's size and the staleness of 16 are first choices, and were not tuned. A worker with seven threads and spans of 262,144 rows held 1.1 GB.
