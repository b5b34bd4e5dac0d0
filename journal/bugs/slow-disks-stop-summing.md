# Slow disks stopped steps from being summed

**Found by** a model acting as an independent tester. On disks that write 2 MB/s, 24 workers took 328 to 444 steps in 90 s, where they had taken about 5,000. No release had it.

**Cause.** [The fix for slow disks](two-slow-disks-and-larger-steps.md) sealed an entry every 100 ms. Few steps were then summed, which kept the writes slow.

**Fix.** A primary no longer seals early where that would forgo sums. The script then took 6,576 steps.

**Cost.** Not measured.

**Test.** `tests/bugs/recovery/slow-disks-stop-summing.py`.

**Left.** On two and four loaded cores, 4 of 16 runs failed. The three whose figures we kept took 512 to 621 steps, against a limit of 900, and the passes took 2,328 to 6,865. So the script is open in some runs, with the same limits.
In the slow runs, 27 steps were committed together about every 10 s. By reading: the first step of such a burst is sealed alone, `RowMerger` concludes that summing does not pay, and the next 16 are logged whole.

**Tried.** After a commit that took a second or more, the primary forgot where summing had not paid. Then 16 of 16 runs held, with 3,434 to 4,979 steps, and none stayed in bursts.
That was left out: only speed is at stake, and it had no unit test and no run of the simulator.

**Now.** While a disk writes slowly, a step that is sealed alone no longer starts a pause in summing. Test: `RowMergerTest.TheFirstStepOfABurstStartsNoPause`. The script then held in 4 of 4 runs, with 6,307 to 6,975 steps. A bug that shows in one run of four would pass those a third of the time, so the script keeps its mark.
Two broader rules failed `CrawlingSnapshotTest.DiskHoldsUnderThreeShardsAndStepsGoOn`, whose keys do not repeat: summing everything on a slow disk, and ending every pause at each seal. An entry with large sums is not sealed early, so its steps waited over 15 s.

**Closed.** With no further change to summing, the script held in 16 more runs of 16, four at a time on three cores of a machine at a load of 200 to 420. They took 2,350 to 5,180 steps, against the limit of 900, and the longest stall was 16 s. A bug that shows in one run of four passes 20 in a row three times in a thousand, so the script has lost its mark.
