# A redone span stalls every task

**Found by** a model acting as an independent tester, at 3b752781. A worker was lost while its slow step was half saved. Its successor had a quarter of a core, and computed the whole span again before it committed anything. Every clock stood still for 48 to 53 s.

**Cause.** `Pacer` bounded a step to 4 s, but a span had up to 32 steps.

**Fix.** `SpanPacer` gives a span the rows that have lately taken 2 s to compute, or 4 s to travel, and at least one step. A new attempt's spans have four steps at most until it has timed one.
Skipping the relearning would lose those rows' gradients on some shards.

**Cost.** Large networks on few cores push their rare values more often. A stored span keeps its end, so a successor that is 13 times slower than its predecessor can still break the promise.

**Tests.** `tests/bugs/waits/redone-span-stalls-every-task.py`, and `SpanPacer.ASpanTakesAFewSecondsToComputeAndToTravel`.

**The script once proved nothing.** It slowed a server's link, so the master moved that server's lead, and six of six strikes left no slow step half saved. It now strikes until the successor's log shows one.
With spans of 4 s, a successor on a quarter of a core then relearnt for 5 to 15 s, and an earlier run at a load of 350 stood still for 30 s. So computing now gets 2 s.

**The much slower successor** is `RedoneSpan.AFarSlowerOneKeepsThePromise` in `src/learn/train/trader_test.cc`, which is expected to fail. The real trader redoes a span of 2 s in made-up time. At a twentieth of the speed it commits nothing for 40 s. It keeps the promise at a tenth, or if no shard has the slow step. The case leaves out the time to replace the worker, so it fails only from 15 times slower.
