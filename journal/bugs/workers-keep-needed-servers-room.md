# A worker kept the memory that a needed server lacked

- **Found by:** A model acting as an independent tester.
- **How it showed:** The worker would have fitted on another machine. The shards kept one replica, and the job stood still for good.
- **Cause:** After the first layout, placement took every running process as fixed.
- **Fix:** [Placement by need](../placement-by-need.md).
- **Cost:** The worker is restarted once.
- **Test:** `tests/bugs/placement/workers-keep-needed-servers-room.py`, and `simulate --weather lasting --damage tight-room`.
