# A third replica took the machine that another shard needed

- **Found by:** A model acting as an independent tester.
- **How it showed:** Three of seven servers' machines were lost. One ring got its third replica back, the other kept one, and the job stood still for good.
- **Cause:** Servers were placed in the order of their numbers, and nothing took room back.
- **Fix:** [Placement by need](../placement-by-need.md).
- **Cost:** A shard may give up its third replica so that the job can train.
- **Test:** `tests/bugs/placement/spare-replica-takes-last-machine.py`, and `simulate --weather lasting --damage tight-room`.
