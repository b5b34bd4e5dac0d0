# The bytes of a row

## The problem

A row of the [deep night](deep-night.md) took 890 bytes through the machines' networks, counting both ends, and the slowest machine's tunnel and server were full.
A row has 3.74 rare ids, of which 3.08 have a row in the table. Each of those took 34 bytes in a reply, 21 in a push, and 29 in the log, which two backups receive.
So a byte of a gradient costs a row 18 bytes, a byte of a logged key 12, and a byte of a reply 6.

## The design

It applies to `deep`'s slow lane, at widths of 8 or more. `src/core/protocol/coarse_sections.h` and `numbered_ids.h` have the forms.

| Change, each by itself | Bytes an id | Bytes a row of the night, calculated |
| --- | --- | --: |
| A reply has 4 bits for each value | 34 to 12 | -136 |
| So has a gradient | 20 to 12 | -148 |
| A small gradient has signs, and a byte for its scale. On 10 million rows of `generate ads`, 63% were small | 12 to 5 | -81 |
| An id with a row sends no count. Every id sends two bits | 1 to 0.25 | -13 |
| The log names a row by its number, in 3 bytes up to 16 million rows a shard | 8 to 3.1 | -60 |
| **Together** | | **890 to 452** |

These were measured at 1ae773a8 or soon after, when a small gradient took 4 bytes. Add about 12 to each.
An eighth of the night on 12 real machines took 399 bytes a row through their links and 145 to their disks, at a loss of 0.10959 for the best run's 0.10958.
[The rig](pace-rig.md) relayed 396 bytes a row with 4 machines, and 415 with 5 of which one was slowed. Counting the traffic that stayed within a machine, that is 450 and 458, where it had been 830 to 910 with 9 or 18.
Its disks took 109 bytes, where they had taken 365 to 417, though with smaller tables. Its gradients are invented, and nearly all of them are small.

**Small means a share of the squares.** The trial called a gradient small if its linear part was under 0.25, which depends on the unit of the weights and knows only clicks.
Now the worker samples 4,096 of a push's gradients, and the smallest are small as far as they hold a 32nd of all squares. That bounds the noise whatever the labels, weights or outputs. Where all gradients are alike, none is small.
A gradient whose scale does not fit its byte travels in 4 bits, so none is dropped.

**Row numbers come from the pull.** We had [kept keys in the log](embedding-table.md) because the primary logs a step before it has applied the earlier ones. But an id that a pull found keeps its number for the whole job.
So the read notes the numbers, the session keeps them beside the pull's keys, and logging a push touches no table. The other ids keep their keys, as does a whole push that is sent again after a failover.
An id is looked up once, where it was four times. A digest of the table's keys at the pull travels along, and a backup that has numbered otherwise refuses the entry.

Random rounding of the stored row drew from the key, which a backup would have had to fetch. A coarse push draws without it, so numbered and keyed pushes give the same bits. Older encodings keep their draws, and so old logs give theirs.

## What the roundings cost

Held-out loss on [returning users](rare-ids.md): 20 million rows, default settings on 4 cores of a loaded machine. Each cell has the change of the mean, its standard error, and the runs.

| Against 69e350d6: 0.154475, 0.148180 and 0.052400, ± 0.03 to 0.04% | Plain | Weights | Rare clicks |
| --- | --- | --- | --- |
| 4 bits both ways, no signs | +0.03 ± 0.02% (9) | -0.01 ± 0.04% (8) | +0.03 ± 0.05% (8) |
| Plain signs for a 33rd of the squares | +0.02 ± 0.03% (8) | | **+0.22** ± 0.05% (8) |
| Plain signs for an eighth (0657d735) | +0.08 ± 0.03% (12) | +0.07 ± 0.05% (12) | **+0.26** ± 0.03% (12) |
| Plain signs for nearly all | **+0.32** ± 0.05% (8) | | +0.15 ± 0.06% (8) |
| 4 bits both ways, no signs | 0.00 ± 0.03% (11) | -0.05 ± 0.04% (18) | +0.05 ± 0.04% (15) |
| Rotated signs for an eighth | **+0.14** ± 0.04% (8) | +0.12 ± 0.08% (7) | **+0.17** ± 0.05% (10) |
| **Rotated signs for a 32nd or 33rd** | +0.01 ± 0.02% (11) | +0.04 ± 0.04% (18) | +0.09 ± 0.04% (15) |

The last three lines also have the [network in bytes](whole-numbers.md). Between the first and last of them, the chosen signs cost 0.02, 0.09 and 0.04%, each ± 0.04 to 0.06%. So a cost of 0.05% is likely, and one of 0.1% with weights is not excluded.
In all these runs a small gradient's linear part had only a byte, as told below. With a bfloat16, and that day's other changes to training, three runs each gave +0.06, +0.03 and +0.18%. Rare clicks need more runs.

- **Signs are not free,** as the trial had suggested. We began with an eighth, and only 4 bits cost nothing.
- **Plain signs cost as much for a 33rd as for an eighth,** with rare clicks. So that cost was not noise. We think that an id's gradients are much alike, so that their signs err the same way in every push, and its clicks, which travel in 4 bits, do not undo that.
  A run of 16 values is now rotated first, by Hadamard's matrix after signs that are drawn for each push. A unit test shows that the errors then cancel, but the runs are too few to show what that gained. A server undoes the rotation with two table look-ups and three vector instructions.
- Rotated signs for an eighth still cost about 0.1%, so the share is a 32nd. A 16th would make 80% of the gradients on `generate ads` small and save 22 bytes more. Its loss on returning users was not measured.
- **The linear part had a byte at first,** with an error of up to 6%. But the audits prove from its squares that each row was trained exactly once, and they failed. It is a bfloat16 again, for 12 bytes a row.
- `generate ads` sees none of it. On 10 million rows, one run each: 0.119647 without signs, 0.119658 with a 32nd, and 0.119640 with signs for nearly all.

## Processor time

`bench/embedding_bench --rows 10000000 --servers 1 --step-ids 20000`, in ns for each id, on AMD cores with AVX-512 at loads of 50 to 80. Ranges are over two to four runs, and differences under a fifth mean little.

| An id with a row | Server: read | Each replica: check and apply | Worker: get | Worker: push |
| --- | --: | --: | --: | --: |
| bfloat16 and 8 bits | 25-28 | 39-43 | 7 | 10-12 |
| `--coarse --no-numbers`, one run | 34 | 48 | 6 | 26 |
| `--coarse` | 37-41 | 28-34 | 6 | 26-34 |
| That, with a batch's divisions and ranks together | 28-36 | | 5-6 | 17-19 |

So three replicas spend about 125 ns on such an id, where they spent 150, before what the saved bytes cost them in encryption and copies. An id without a row costs each replica about 5 ns more, for widening its mark, and the worker 15.

- Rounding alone makes a server slower. The numbers pay for it.
- **A wrong guess:** we expected numbered rows to halve the time to apply. Half of what is left waits in the prefetches of rows. Spreading those through the arithmetic moved the wait and gained nothing that we could see, so it was left out.
- A byte of log now takes about 2.7 times as long to replay, and checkpoints, which follow the log's bytes, are rarer by nearly as much.

## What is left

| Kind | Bytes a row, both ends, calculated |
| --- | --: |
| Replication | 160 |
| Input | 89 |
| Replies | 75 |
| Keys of pulls | 60 |
| Pushes | 50 |
| The fast lane, with steps of 131,072 rows. Half the step doubles it | 15 |

The rig's 60 to 75 bytes that belonged to no connection were no waste. A slowed machine hands over its lead, which closes connections, and the rig looked for their owners only at the end. It now looks at the start too.

None of these was built. Each gains under 5%.

| Idea | Bytes a row | Against it |
| --- | --: | --- |
| Pull by 5 bytes of hash | -18 | An id without a row would now and then take another's, and never get its own. |
| Sort a pull's keys, and send their gaps | -18 | A sort of two million keys for each span, on the thread that fills it. |
| A byte each for a reply's scale and linear weight | -12 | The linear weight carries most of a rare id's signal. |
| The network's gradients in 8 bits | -3 to -6 | Another rounding to judge. |
