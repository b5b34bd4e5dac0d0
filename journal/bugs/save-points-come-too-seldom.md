# A loss can redo over four minutes of training

**Found by** a model that tested release 0.6.0. A worker that was preempted during an upload put off the next save point by two minutes. With storage that takes 40 s, the newest save point became four minutes old, by the rule's formula.

**Cause.** All training that was lost during a save point counted as its cost, and the rest afterwards could last ten minutes.

**Fix.** The cost is the lesser of the last two readings. The rest ends in time for the next save point to be complete when the last is 150 s old.

**Test.** `tests/bugs/saving/fault-is-charged-to-save-point.py`, `tests/bugs/saving/slow-save-points-come-too-seldom.py`.

**Cost.** Save points that slow training by much can now cost over 3%. If one takes over 67 s, the job rests for only a quarter of that. From 80 s, no schedule of this kind keeps a loss under three minutes.
