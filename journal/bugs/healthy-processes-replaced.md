# Healthy processes are replaced on slow links

**Found by** [sweeps of the simulator](../simulator.md#after-those-changes), and by models acting as testers.

A model staged each case again in the simulator, whose steps have a thousandth of their real size. Links had 300, 1,000 and 3,000 bytes a second, with two seeds each.

| Case | Replaced |
| --- | --- |
| Slow links into the master, the agents or the workers, for 60 s | Nobody |
| Slow links into all servers | At 300 bytes a second, 1 and 4 processes. The first was a backup that had "acknowledged nothing more". |
| Steps of 0 to 16 s at random, or one step in ten of 5 or 12 s, in 12 jobs of 10 minutes, within `--step-timeout` | Nobody |

So uneven steps did not reproduce, though [a long enough run of bad luck](../stalls.md#healthy-workers-that-were-moved-as-slow) still looks like a slow machine.

**The servers.** A frame that still arrives counts as progress for only 12 s, so that a server can leave a bad link. But these had no other machine, and their successors got the same link with a whole shard to copy. A backup that says that frames reach it slowly is now replaced only if it has an untried machine to go to, as with slow disks. With spare machines on equally slow links, each is still tried: nothing else shows that they are no better.

**Test.** `ThinLink.CostsNoServer`. `SlowSteps.ALongRunCostsNoWorker` is still expected to fail, and stages the bad luck: 20 steps in a row take 1 s in place of 0.1 s, on any machine. Five such steps move nobody.
