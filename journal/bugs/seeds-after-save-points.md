# Three seeds of 100,000, after save points

At 4c39f64b we ran 80,000 new seeds from 20270000, and 20,000 from 20370000 with `--weather lost-rings`. None lost an update or counted a row twice, and all of the lost rings passed. Three of the others failed. Two were bugs of the system, and one of the simulator. The seeds replay at that commit.

## 20276368: a hung write passed for a slow disk

A shard's last replica hung as it wrote a snapshot for a joiner, and was not replaced for 30 s. Its log still took the joiner's small writes. When any write ended, the server asked whether *any* of its lanes had waited long, and if so reported a slow write. So each quick write of the log told the master that the disk was slow and alive, and such a disk gets 30 s.

Now only the wait of the lane that finished counts. The seed recovers in 7.5 s. Test: `FullShardTest.QuickWritesBesideAHungOneDoNotMakeItsDiskSeemSlow`.

## 20342898: the master's own agent "hung up"

The link from an agent to the master on the same machine was reset six times in 0.7 s. A link that stays closed for 0.5 s shows that its agent has ended, so the machine's healthy worker was replaced. But a master ends with its agent, so this is no evidence against that one agent. It is now judged by its silence alone. Test: `Liveness.TheMastersOwnAgentHasNotHungUp`.

The master knows its agent by name. Knowing it by its host would have switched the rule off wherever several agents share one.

## 20293738: the simulator gave a server a fourth failure

A full disk failed a server three times before the job had started. Later the simulator hid `--init` from its successor, and the job failed, as the manual says it does after four failures. The simulator meant to hide that file too seldom for this, but counted only its own fault. It now spares a server that has three failures and a job that is still starting.

We weighed forgiving failures when a machine restarts, as this one had. That mends the seed and not the case, which needs no restart. Test: `simulation_fourth_failure_at_start` replays the seed, and shows the case only until a change shifts it.
