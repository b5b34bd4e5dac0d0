# The scoring service

Each user had to wrap the library in a service, and get overload and changes of version right alone. `nightjar serve` does that once.
The target: for the default `deep` model and 100 candidates a request, the slowest 1% under 5 ms at 70% of full load, also while the version changes.

## How it was measured

`bench/serving/serve.py --threads 2`, with two versions trained on 4 million rows of `generate ads`, and 2,500 different requests of 36 KB. Requests fall due at random,
their latency counts from then, and every score is compared with `predict`'s. Runs took 3 to 6 s.
**The machine's 32 cores had a load of 30 to 60, with compilers on the server's two.** There the library alone, with no HTTP, often took 4 to 6 ms for one call in a thousand,
and its mean moved between 0.44 and 0.63 ms. So trust the shares of a profile, then the medians, and the tails least.

## Result

**The target was not met on that machine.** At 70%, the median was about 1 ms. The slowest 1% took 4 to 9 ms in most runs, and 8 to 23 ms with a change of version every 1.5 or 2 s.
In runs where other work took much of the two cores, the server was overloaded and shed, and they took up to 93 ms. No score was wrong, and the only error was 503.
At 150% it scored about as many requests as at full load, with a median of 45 to 50 ms.

A request costs about 0.6 ms of processor time. Shares of one profile each:

| | Scoring | Reading the request | Kernel | HTTP, the reply, and all of libc |
| --- | --: | --: | --: | --: |
| JSON | 79% | 6.5% | 5.9% | 8.7% |
| Binary tensors | 83% | 3.9% | 6.2% | 7.1% |

The last column includes the scorer's own copies, and no function in it has over 1.3%. A request of one row costs 50 µs in all, of which 13 are the library's.

## HTTP and threads

cpp-httplib holds a thread for each connection, so idle clients would starve the others ([watching.md](watching.md)). Boost.Beast needs no library at run time, and leaves threads and limits to us.

| Design | Median at 70%, three runs | CPU µs a request at full load |
| --- | --- | --- |
| **All threads run one event loop, and the reader of a request scores it** | 0.97, 0.94, 0.84 ms | 522, 496, 549 |
| One thread reads and writes, and a pool scores (8f7dd9a3) | 1.11, 1.25, 1.22 ms | 515, 593, 578 |

The pool wakes two more threads for each request. With one row a request, both did 34,000 a second.
A loop for each thread was not built: requests would wait in socket buffers, where nothing can count or shed them, and health checks would wait with them.

The first version used Beast's own reads. Feeding its parser directly was expected to be cheaper, and was not (43 and 47 µs for one row, against 46 and 42).
It stayed for another reason, found by reading: a stale wake-up could begin a request on an idle connection, which would then get 408.

## JSON

For one request's 3,900 strings, the best of 30 passes of a bare loop:

| Reader | µs |
| --- | --: |
| nlohmann/json | 419 |
| simdjson's tree (until a184ca17) | 46 |
| simdjson On-Demand, copying strings | 35 |
| **On-Demand, with strings in place where a request has no escapes** | 17 |

The service gained less than that promised: reading fell from 7.8% of the profile to 6.6%. With the checks for nulls, lists and limits, a value takes about 60 instructions.
On-Demand checks only what is read, so the service walks unused values too, and `infer_fuzzer` compares it with nlohmann/json. That found nothing in 3.7 million runs under ASan.

## Overload

The first queue held 64 requests a thread. With one row a request that is 3 ms of work, so a short pause shed up to 2,141 requests in 2 s at 70% load.
A bound on age alone would shed a second request behind a large one. Now a new request is shed when the queue is both long and old.

Idle connections have no timeout, since a close can cross a request and fail it. Only a lack of room closes one.
Bodies count against their 256 MiB as they arrive. Sixteen clients that each send nearly 16 MiB and stop can still cause 503s until they get their 408.

## Versions

The service uses `LiveModel` as Python does, with a version chosen for each call's columns. Simply taking the newest would fail every request on the night that a column is added.
`LiveScorer`s move one after the other, so a client could have seen version 2 and then 1.

On two cores at 70%, a loader with an equal share overloads the service while it runs. The slowest 1% while versions change, in alternate runs:

| The loader | ms |
| --- | --- |
| Usual priority | 53, 9.9, 66 |
| **Niceness 10** | 7.9, 11.7, 11.3 |
| `SCHED_IDLE` | 9.4, 7.1, 61 (overloaded before the change too) |

`SCHED_IDLE` may be as good or better, but gets 0.3% of a busy core, so a rollback would hardly arrive under overload.

## Where the protocol leaves a choice

- A value that does not fit fails its request, with its row. `predict` prints `nan`, which JSON lacks, and a client could sort a `null` as zero.
- `[rows, 1]` is `[rows]`, as clients with a batch dimension send single values. So its one text for a list column is split like a file's.
- Unknown inputs are ignored, so that clients can send a column before the model needs it.

NVIDIA's `tritonclient` 2.46 worked unchanged: health, metadata, versioned paths, errors, and JSON, binary and typed tensors, with `predict`'s scores.

## The finer rules

The manual states the rules that a user needs. These complete them.

- An input whose `content_type` parameter names an encoding, such as `base64`, is refused.
- A list of the shape `[rows, 1]` could be each row's text, or a matrix of items. If the logs had plain texts, it is the text. If the logs had Parquet lists, or items that contain the separator, then the nested `[["Food, Drink"]]` is one item. The flat or binary `["Food, Drink"]` could then be one item or two, so it gets status 400.
- Status 503 means overload. Either 32 requests for each thread are waiting and the oldest has waited 50 ms, or this request has waited 1 s, or the bodies of requests fill 256 MiB.
- KServe mounts every model at the same path, so there run `nightjar serve /mnt/models --name clicks`.
- An input that the model does not know is checked before it is ignored.
