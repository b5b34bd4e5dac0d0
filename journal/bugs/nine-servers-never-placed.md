# Nine servers never start on four machines

**Found by** a model acting as an independent tester. The same job trained on three of them.

**Cause.** Servers were placed one by one, until the last had a peer on every machine.

**Fix.** Where that could happen, a new job is laid out all at once (`src/master/judgement/layout.cc`).

**Cost.** Such a layout ignores the machines' measured speeds.

**Tests.** `tests/bugs/placement/nine-servers-never-placed.py`, `Placement.EveryRingThatFitsIsPlaced`.
