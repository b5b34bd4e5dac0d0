# A redone span stalls every task

**Found by** a model acting as an independent tester, at 3b752781. A worker was lost while its slow step was half saved. Its successor had a quarter of a core, and computed the whole span again before it committed anything. Every clock stood still for 48 to 53 s.

**Cause.** `Pacer` bounded a step to 4 s, but a span had up to 32 steps.

**Fix.** `SpanPacer` gives a span the rows that have lately taken 4 s to compute, or 4 s to travel, and at least one step. A new attempt's spans have four steps at most until it has timed one.
Skipping the relearning would lose those rows' gradients on some shards.

**Cost.** Large networks on few cores push their rare values more often. A stored span keeps its end, so a successor that is seven times slower than its predecessor can still break the promise.

**Tests.** `tests/bugs/waits/redone-span-stalls-every-task.py`, and `SpanPacer.ASpanTakesAFewSecondsToComputeAndToTravel`.

**Still open in some runs.** Two runs of the script gave 11 and 13 s. A third, at a load of 350, gave 30 s, and the successor was replaced as hung. The script also strikes without having seen a slow step if spans are very short, so a pass does not prove that a half-saved span was redone.
