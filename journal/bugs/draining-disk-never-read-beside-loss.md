# A draining machine's whole disk was never read beside one loss

- **Found by:** A model acting as an independent tester.
- **How it showed:** Of two replicas, one's machine was lost, and the other was killed while its machine drained. The job stood still.
- **Cause:** A disk was claimed only by a shard without a primary, and the silent primary is given up only once a disk is proven.
- **Fix:** A shard whose remaining members have all been silent for 10 s claims its disks too. The proofs are unchanged.
- **Cost:** A drain that ends within those 10 s still takes the disk away.
- **Test:** `tests/bugs/handover/draining-disk-never-read-beside-loss.py`.
