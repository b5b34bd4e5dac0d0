# Routing keys to shards

## Problem

A step has about 100,000 distinct keys, some 4 for each row. The budget is 500 ns a row over all processes, so each
nanosecond that the library spends on a key is almost 1% of it. Every key must be assigned to a shard and copied into that shard's frame,
twice, and its value copied back.

## Decision

Keys are routed once, by a counting sort, into an immutable set that serves the pull and the push. Values stay in the caller's order,
and the library permutes them as it copies them to and from frames, which it must do anyway. Letting trainers work in routed order
was considered and not built: they would have to renumber 39 features a row to save permuting 4.

`bench/client/routing_bench`, 20 matrices of 5,000 keys, 12 shards, ns for each key: median (range) of five interleaved runs on a
32-core AMD EPYC virtual machine that was busy with builds (load average 22).

| Division | Routing alone | Routing, both frames and the reply |
| --- | --- | --- |
| The processor's | 6.7 (6.4 to 7.0) | 9.8 (9.3 to 11.7) |
| Multiplying by the inverse, in both passes of the sort | 5.3 (5.0 to 7.8) | 10.5 (7.1 to 13.0) |
| Once, several 32-bit keys at a time (kept) | 2.9 (2.1 to 3.1) | 6.1 (4.0 to 7.7) |

The second row is the code of "Add the worker's session"; the first is the same with its multiplication replaced by `/`.
Keys beyond 32 bits and sparse matrices still multiply one at a time.

## Wrong guesses

- The hardware division was expected to be several times slower than multiplying. On this processor the difference was within the noise.
  What paid was dividing once instead of twice, in a loop that the compiler vectorizes.

## Where it stands

In a profile of a whole click job (24 million rows, 12 workers, 4 servers, 20 matrices, on an overloaded machine), routing, building frames
and decoding replies took about 2.5% of all processes' samples.
