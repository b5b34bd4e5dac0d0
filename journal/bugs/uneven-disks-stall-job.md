# Several disks with uneven syncs stall a job (open)

**Found by** a model acting as a tester, with stalls of 30 to 53 s on real processes.

**How it shows.** In the simulator, each background job of three servers takes 2 to 12 s at random. The longest stall in 300 s was 29 to 49 s in five seeds, and 6 to 8 s with 2 to 4 s a job.

**Cause.** It was not traced. A step [waits for several writes](two-slow-disks-and-larger-steps.md), and no replica is better than another. No fix was tried.

**Test.** `UnevenDisks.KeepThePromise` in `tests/sim/cluster/open_stalls_test.cc`, which is expected to fail.
