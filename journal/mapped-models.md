# Mapped models

Every scorer copied the whole model, and held two during a change of version. Eight scorers of a 40 GB model would need 640 GB, and an hourly delta would have been 40 GB of reading for each.

## What a writer does to a mapping

`--keep` and `rsync` remove or rename, which a mapping survives. `cp` truncates the file and writes into it, also when the bytes are the same, and the manual tells users to copy parts.
A plain mapping then gives SIGBUS, or other weights and no error. These options were weighed on paper, and only the last was built.

| Option | Against |
| --- | --- |
| Forbid it in the manual | A wrong score, for something that 0.3.0 survives |
| `fstat` after each call, and a handler for SIGBUS | A system call for each file and call; a library that takes a signal; calls fail until the model is loaded again |
| A checksum in each row | The same signal and failures, and larger files |
| One copy in `/dev/shm` | Two versions in memory, which cannot be evicted, and nobody to clean up after a crash |
| **A read lease.** The kernel holds the writer while each scorer swaps the mapping for a private copy, at the same address | It needs the file's owner or `CAP_LEASE`, and a local disk. Other scorers copy, as before |

A thread polls the leases every 50 ms, so no signal is needed. A lease is released by closing the file, since a forked child shares it and must make its own copy first.
The kernel lets the writer go after 45 s. So a lease that was seen unbroken vouches for the bytes for that long, and each call compares a clock with that time, before and after its reads.
A process that was stopped in the middle of a call for longer can still get SIGBUS, as it can from a bad disk. Neither is a wrong score.

## Checking

A damaged version must be refused before it serves, so every new file is read once; a check on first use would fail requests later. That goes through `pread`, in pieces of 16 MB on several threads, and builds the index on the way.
The files needed no new layout. After a switch, the old version's pages are unmapped and the new one's mapped, on the refreshing thread. The page cache holds both versions while it has room, but may drop the old one.

`bench/serving/large_model.py`, 10.07 GB of weights in three parts, on 3 of 32 cores at a load of 66. One run each.

| | Copied | Mapped |
| --- | --- | --- |
| Opening from the disk | 6.7 s | 5.6 s, or 1.8 GB/s |
| From the page cache | 4.3 s | 1.9 s |
| Each scorer's own memory | 10.4 GB | 0.32 GB |
| Most resident memory during a whole new version | 20.7 GB | 10.7 GB, from 10.4 |
| That change, on one thread | 9.4 s | 4.0 s |

Small pages made a look-up about 1.4 times as costly as in huge ones. Linux keeps a file in huge pages if it was written in aligned pieces of 2 MB, so the writer now does that: scoring went from 1.33 to 1.23 times ONNX Runtime's time.

## Deltas

Searching 23 deltas in turn would cost a rare id 24 searches. A merged copy would be private memory. So each version has one word for each changed row, over equal ranges of positions, with a bit for each delta that has a key there.
A search visits only those, newest first. With 23 deltas of 10,000 rows of input each, scoring took 1.45 times ONNX Runtime's time in place of 1.24. A network's band that did not change at all is still read from its base's head, which is small.

## lr and fm

Their files hold the non-zero weights in order, in every format. A bit for each row and a pointer for each 64 find them there: 1/16 of the array. Deltas are merged into one private layer of the same form, since each would need a whole index.
That is a second cache miss for each weight. We expected a small table to gain from its smaller size, and were wrong. Medians, at a load of 60 to 90:

| | 8M weights, copied | Mapped | 268M, copied | Mapped |
| --- | --- | --- | --- | --- |
| `predict` of 4M rows, CPU-seconds | 2.2 | 3.7 | 3.4 | 5.0 |
| C, µs a row in calls of 100 | 0.74 | 1.16 | 0.70 | 1.44 |

So the commands copy, and scorers that stay map only tables of a gigabyte. Finding all columns before reading any then brought that case to 1.2 µs, and a single row to 3.2.
With [the faster encoder](deep-scoring.md) both beat 3b752781, which copied: 2.3 and 4.0. Python pays the price of `predict` if it scores files with such a model.
`fm`'s factors are stored in no order, so an index would take about as much as they do. They are copied, which reads the base again.

## The finer rules

The manual states the rules that a user needs. These complete them.

- Each file is read once, to check it; an open base is not checked again for a delta, except `fm`'s.
- A scorer maps a file only if it can lock it in memory and take a lease on it. While a writer waits for the scorers to copy the file, `truncate` fails.

## Later

Mappings are now [locked in memory](bugs/bad-sector-changes-mapped-scores.md), so both versions stay resident during a change, and the commands copy.
