# Workers behind a partition outvoted healthy servers

- **Found by** `simulate --weather lasting --elastic --seed 8030086`. A job with a range of workers had grown into a rack, which was then cut from the rest. The master reached both sides.
- **How it showed:** Most workers lost all servers, so the servers were replaced as unreachable. Their successors went to the workers' side, where they could not get their shards. A job with fixed workers did the same in a staged case.
- **Cause:** Workers that reach no server at all did not count against the servers only if they were new. Those that had trained counted, since the same complaints come when the servers' machines are cut from all machines for workers.
- **Fix:** The survey of links tells the two cases apart. No worker that reaches no server counts against them, unless every machine that could run it misses them too. A verdict on such a worker waits for the survey.
- **Tests:** `tests/sim/cluster/partitions_test.cc`, and `simulation_elastic_cut_rack`.

## Options

The cells give the seconds until every task has saved ten more steps, with 2, 3 and 6 servers. We watched for 200 s.

| Rule | Two of three workers are behind a partition | The servers are cut from all machines for workers | Why not |
| --- | --- | --- | --- |
| Before | Over 200, 85, 77 | 3 to 4 | |
| Treat all workers like new ones | 4 to 5 | 12 to 30 | The workers are first moved among machines that are all cut off. |
| Also read the survey, and make every verdict between a worker and a server wait for it | Under 10 | Under 10 | One broken link takes 3.2 s to mend, where tests demand 2.5 s. The mean recovery of `--damage cuts` rose from 5.21 to 5.94 s. |
| Read the survey, and wait for it only if the worker may reach no server (chosen) | 4 to 5 | 4 to 5 | |

With the chosen rule, 600 seeds of `--damage cuts` recovered in 5.21 s, as before. Of 300 seeds of `--damage cut-rack --elastic`, 7 failed before, and none does now.

## A wrong guess

We took a worker that complains of one shard only to be in touch with the others. But a worker that waits for its turn asks only shard 0, so its report says nothing about the rest. Seed 8500056 showed that: the servers were moved one after another for as long as it ran. Such a complaint now waits for the survey too, and the worker is out of touch if its agent misses every machine that leads a shard.

## What remains

A survey asks at most 64 agents. In a larger cluster, a machine that was not asked may be a better one, so the workers are moved once before the servers are. That was not measured.
