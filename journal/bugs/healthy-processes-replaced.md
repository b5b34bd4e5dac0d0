# Healthy processes are replaced on slow links (open)

**Found by** [sweeps of the simulator](../simulator.md#after-those-changes), and by models acting as testers.

A model staged each case again in the simulator, whose steps have a thousandth of their real size. Links had 300, 1,000 and 3,000 bytes a second, with two seeds each.

| Case | Replaced |
| --- | --- |
| Slow links into the master, the agents or the workers, for 60 s | Nobody |
| Slow links into all servers | At 300 bytes a second, 1 and 4 processes. The first was a backup that had "acknowledged nothing more". |
| Steps of 0 to 16 s at random, or one step in ten of 5 or 12 s, in 12 jobs of 10 minutes, within `--step-timeout` | Nobody |

So uneven steps did not reproduce, though [a long enough run of bad luck](../stalls.md#healthy-workers-that-were-moved-as-slow) still looks like a slow machine. The servers' cause was not traced, and no fix was tried.

**Test.** `ThinLink.CostsNoServer` in `tests/sim/cluster/open_stalls_test.cc`, which is expected to fail. So is `SlowSteps.ALongRunCostsNoWorker` beside it, which stages the bad luck: 20 steps in a row take 1 s in place of 0.1 s, on any machine. Five such steps move nobody.
