# A slowed machine's worker yields

## The problem

A machine that loses half of its time has a server, which every step needs, and a worker, which is one of a hundred. The worker's input, pulls and pushes are about a third of the bytes that the machine's network carries.
An [earlier trial](deep-night.md#the-second-eighth) took threads from such a worker, and lost 13%. It had freed cores, which were not what the server lacked.

## The rule

Before each span the worker pauses, for 8 s at most, while all three of these hold. It keeps committing empty steps, so nobody waits for it at the bound, and the master never finds it holding reads or hung.

| Condition | Why | Not chosen |
| --- | --- | --- |
| In the last second, the machine lost a third of the time that its threads wanted | Three machines share a lagging shard, and this tells which is to blame. | Steal as a share of all time, which falls as soon as the worker pauses. |
| A shard with a replica on this machine lags by a quarter of the rows in flight | Replies show it, and it covers the server's threads, its network and its disk alike. | The load of the server's and the network's threads, as was planned: the second is not ours to see. Any shard's lag: 17 of 100 real machines met the first condition at a time. |
| What the task holds is under a third of what each task has left | No other task can take its splits. The master deals by recent pace, so it soon holds few. | |

The lag was half of the rows in flight at first. In [the rig](pace-rig.md), with one of four machines at 0.3 of its speed, that was never reached: the workers' wait for rare ids slowed the job first.

## What it gains

**Its gain by itself is not established.** The model of the data path gives 10%: see [the limits of stand-ins](stand-ins.md#choosing-the-limits). The rig's one pair of runs with and without it fell into a noisy spell of the host, and favoured not yielding.
In the two quiet runs, a worker at half its speed paused for 27% and 54% of the time, and its relay stayed 86% full.

The lag is counted in rows, so a job that has already slowed down reaches it later. With three slowed machines, their workers paused for only an eighth of the time.
The next thing to try is a threshold that falls as the workers have more time to spare. It must also compare the shard with the others, or a cluster whose machines all lose time would pause itself.

## The end of a night

A worker stops yielding once three times what it holds is more than each task has left. The master deals 15 s ahead, so a slowed worker that had kept its pace did not yield in the last 45 s. In the night at c991e92e, one such machine got 0.25 of its time and led no shard. Its worker took a whole core in the last 25 s, and the job ran at about 40 million rows a second, where it had run at 60 to 70.

So the master now looks at the share of time of a task's machine, if a server is there too, over the mean of all tasks.

- Under two thirds, it deals a quarter as far ahead. Such a task idles if the master is away for over 4 s.
- Under a half, it deals nothing in the last 30 s, so the task ends early and its traffic stops. An eighth of the tasks at most end so, and never the fastest.

**Its gain is not measured.** The rig never reaches a job's end. We estimate 4 to 7 s of such a night. At first a slowed task was dealt more whenever it had just reported, since that made it the fastest for a moment. Its pace now counts by its share.
