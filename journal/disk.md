# Writing the log: direct writes, with zeros ahead

Three copies of every step go to disk and are synced before the acknowledgement, in appends of 10 KB
to several MB. The budget is CPU time, and on a 4 GiB server also memory: a log that is almost never
read should not fill the page cache.

## Measured

`build/bench/runtime/runtime_bench --benchmark_filter='Direct|Buffered'`: CPU microseconds of the
calling thread for one append and its `fdatasync`, in 64 MiB files that are then removed. A virtual
machine, ext4 without a journal on virtio, with builds running beside it (load 4 to 7 on 32 cores).
Ranges are over separate runs; single figures ran once.

| Method | 10 KB | 100 KB | 1 MB | 4 MB |
| --- | --- | --- | --- | --- |
| Buffered | 167 | 257 | 3,037 | 3,175 |
| Buffered, dropping the cache after each sync | 169 | 232 | 684 | 2,641 |
| Direct | 112-164 | 124-193 | 230-320 | 954-1,192 |
| Direct, after `fallocate` | 123 | 130 | 246 | 1,042 |
| **Direct, zeros written ahead of small appends** | 51-62 | 65-84 | 181-217 | 799-1,237 |
| The same, staged in a huge page | 49-62 | 59-80 | 194-218 | 724-930 |

The buffered 1 MB figure is out of line with its neighbours, and was not repeated. Kernel threads'
time is in none of the figures.

## Chosen

Direct writes through a 1 MiB buffer for each thread. They cost one copy, as the page cache does,
but no page allocation or write-back: about 0.2 to 0.3 ns a byte against 0.7 or more.

I expected `fallocate` to remove the cost of growing the file. It did not: the first write to a
reserved extent still changes metadata, which the sync must write. Writing real zeros does, so an
append under 256 KiB that must grow the file pads it by up to 1 MiB, and the following ones
overwrite. That halves the cost of a small sync, and doubles the bytes that small appends send to
the device. The log's reader takes zeros as its end.

The huge page was within the noise, and would cost 2 MiB a thread. It is not used.

A sync has a floor of about 50 µs, the price of 200 KB of payload. Commit groups should be at least
that large when CPU time matters.

The partly filled last block is written again by the next append. The log no longer leaves one
behind (see `assumptions.md`).
The commit "Implement the event loop, the disk, the agent channel and both stores" has plain direct
writes; the benchmark keeps the buffered and preallocated forms.

## The zeros were a third of a deep job's writes

[The first eighth of a deep night](deep-night.md) wrote 150 bytes a row in each replica, and we blamed checkpoints for two thirds of that. **That was a wrong guess.**
Under `strace`, 20 million rows on 11 servers, in steps of 32,768 and spans of up to 8, wrote 121 bytes a row without a single checkpoint. The log's files held 78.
Most entries were just under 256 KiB, and a slow step's large entry overwrote a megabyte of zeros that a fast step's small one had laid ahead.

The table above counts only CPU time. These are microseconds for an append and its sync, the three ways in turn, 400 times: the mean, and the slowest 3%, of two runs at a load of 29.

| Append | Growing the file | Zeros ahead | Into a used file |
| --: | --- | --- | --- |
| 8 KiB | 122-152; 196-262 | 83-94; 130-161 | 65-79; 127-165 |
| 32 KiB | 118-365; 194-1,281 | 107-241; 1,040-1,385 | 77-169; 149-467 |
| 64 KiB | 308-445; 794-2,006 | 256-469; 1,510-3,237 | 150-281; 377-1,365 |
| 148 KiB | 342-415; 602-1,012 | 407-435; 1,396-1,612 | 241-279; 505-883 |
| 240 KiB | 485-506; 896-923 | 579-595; 1,606-1,662 | 338-340; 646-712 |

So zeros are now written only while a file's appends *average* under 64 KiB. That job then wrote 78 bytes a row, and took 107 CPU-seconds for 113, in one run each.
Reusing dropped segments would be the best of the three. We did not build it: recovery would have to tell old entries from damage, for about 0.15 ms of a round trip of 150.

## The disk that a job needs

A replica needs 3 times the memory of its rows on disk, plus up to 1.3 GB if that is under 3 GB. So a replica of 10 GB needs 30 GB, and one of 1 GB needs up to 4.3 GB. That holds two snapshots, the deltas and the log. A primary can keep more log for up to a minute, if a new replica's link is too slow to carry one step of each worker in 12 s.

`train` demands that much free disk for each replica, or 4 times a server's memory if that is less. If a disk has under 2 GB more than that, `train` lowers `--snapshot-bytes`, so that checkpoints come more often and the log stays shorter. If you have disk to spare, raising `--snapshot-bytes` to half the size of a shard makes checkpoints rarer and training faster.
