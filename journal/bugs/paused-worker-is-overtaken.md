# A paused worker waited while the others went on

**Found by** a model that traced the stalls of `test_overload[slow-joiner-count]`. One task saved nothing for 26.7 s, while most others saved two steps each.

**Cause.** A primary paused a sender above 32 MiB of uncommitted steps, and resumed it at 16 MiB. Workers that were not paused could keep the queue between the two.

**Fix** (`src/shard/back_pressure.cc`). A worker is also resumed once its own step is committed, unless it yields to a joiner.

**Cost.** A saturated shard's queue stays fuller. Its bound is the same: the limit, and one more step from each worker.

**Test.** `OverloadTest.APausedWorkerDoesNotWaitForStepsThatCameAfterItsOwn` fails without the fix.
