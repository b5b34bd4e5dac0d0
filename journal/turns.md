# Turns: large steps without a long delay

## The problem

A row has 3.6 distinct keys in a step of 32,768 rows and 1.8 in one of 524,288, and every key costs a server bytes
and cache misses. But quality limited workers × step rows × (staleness + 1), since each task held weights that it had
read a whole step earlier. So 800 workers had to take small steps, and a server's frames had 1,860 keys.

What costs quality is the number of rows between a read and the commit of its gradients. Parsing is most of a step, and
needs no weights. So a task can parse first, and then read, compute and push at once.

## Options

| Option | Verdict |
| --- | --- |
| Read just in time, and nothing else | Not built. The slowest server queues everyone, while the others answer at once with weights that then age in that queue. |
| A fixed rotation, from the job's row count | Not built. It needs no messages, but every lost task's rows stay missing from the count. |
| One shard hands out turns | **Chosen.** A turn is a read without keys. It waits at the bound first, so no task holds a turn while it waits for one that needs it. |
| Poll for the reply between chunks of parsing | Not built. A blocked HTTP read would hold the turn. A second thread trades the step instead. |
| Turns that expire | Not built. During a failover every holder is stuck, and expiry would let all 800 tasks read at once. The master is told of stuck holders instead. |
| Relays | Built too, and kept for small steps: see `relays.md`. |

On a loaded 32-core machine, 60M rows with 12 workers and 4 servers took 7.1 s and 42.5 CPU-seconds at 692b20d, and 4.3 and
4.5 s and 35 CPU-seconds with turns alone (one and two runs). The log loss was 0.38007 and 0.38006.

## What went wrong

- **A retired task kept its turn.** The simulator stalled in 10 of 4,000 seeds. A task can ask for a turn and then find
  that its input has ended, before or after the turn is given.
- **A slow cluster broke the 30 s promise.** A round of large steps takes workers × step rows / speed. Steps now start at
  32,768 rows and shrink to about 4 s. The slow-joiner scenario found this.
- **Drift lost up to 0.63%** on a crowded machine. Tasks no longer move in lockstep, so one that slowed down trained the
  old splits that it held. A task now holds at most an eighth of the job's time in grants, and the case lost 0.055%.
- **A viral value lost 0.27%.** We first blamed the delay, but replays with delays of 1.5 and 4 windows agreed. A window
  closes with the step that fills it, so windows of a step and a half lasted two steps, and the job had 240 of them rather than 320.

  | Step rows, with windows of 31,260 (10M rows, replayed) | 1,953 | 7,813 | 15,626 | 20,840 | 31,000 |
  | --- | --: | --: | --: | --: | --: |
  | Windows really made | 320 | 256 | 213 | 240 | 160 |
  | Log loss (sequential: 0.44658) | 0.44701 | 0.44761 | 0.44832 | 0.44825 | 0.44948 |

  Carrying the excess over would change how stored logs replay, so the window is half a step shorter instead. With 16 workers
  the viral and correlated cases are then 0.13% and 0.14% above sequential. They have not been run with 800.
- **A step's deadline followed its own longest step,** so a task on slow storage stretched it. Following the others' pace
  took the slowest 1% of steps from 9.7 s to 6.9 s, in runs that also differed in their servers. One blocked HTTP read still outlasts it.

## What bounds it

On one machine, workers wait for turns most of the time: a job makes 64 round trips, each with a commit on three replicas.
Yet shorter turns could gain little on 16 cores: 14 are busy while 60M rows train, for 2.8 s, and the start and the end take 0.3 s each.

| On a quiet Zen 3 machine, four runs each | Seconds | CPU-seconds |
| --- | --: | --: |
| Defaults: 10 turns of 117,000 rows (ten runs) | 3.4-3.6 | 40-43 |
| The servers' files in memory | 3.3-3.6 | 40-45 |
| Steps of 78,000 rows | 3.5-3.9 | 41-46 |
| Steps of 156,000 | 3.6-3.9 | 39-46 |
| Steps of 234,000 | 4.0-4.6 | 37-40 |

So reads still see only committed steps. A worker's first four steps are short, and hold 4% of its rows: by their extra keys, under 1% of the CPU time.

## On real machines

One-core machines as in `full-night.md`, 100 workers, 10 one-core storage hosts, 1.5 billion rows, 62.5 million weights a shard. One run each.

| Build | Servers | Launch to model | Million rows/s while training | Log loss | Bound by |
| --- | --: | --: | --: | --: | --- |
| 692b20d | 8 | 177 s | 9.6 | 0.37976 | Servers, presumably |
| 8d9e583 | 8 | 122 s | 14.4 | 0.37976 | Storage, at about 135 MB/s a host; servers were under 55% busy |
| 82ff183 | 4 | 126 s | 13.9 | 0.37984 | Both: two of ten hosts and two of four servers had no idle time |

So a server trains about 3.5M rows a second, against 1.2M. In both new runs one server was moved as slow; whether that paid is not known.

## The full night, which did not finish

At e580a31: 800 workers, 64 servers, 3 masters' machines, 96 two-core storage hosts, and **one** one-core etcd member, where the earlier nights had three. No faults.

1. **Idle agents overwhelmed etcd.** They pace their reads by the agent count in the last job's record. That said 112, so 872
   agents asked some 2,600 times a second of a member that serves about 1,000. Requests then timed out, and the overload outlived its cause. It
   cleared only when we wrote a record that claimed 1,600 agents, with a patched `train`, and let the agents back in groups of 80.
2. **Masters deposed each other.** The job trained its first row after 138 s, under master 11.
3. **Training took about 147 s,** at 46M rows a second early on and 85M to 122M later. Two servers were moved as slow in its first minute. Workers waited for turns 64%
   of that minute and for reads 34%, and the mean server was about half busy, so the slowest server seems to set the pace.
4. **Masters deposed each other again** near the end, every 7 to 14 s. No model had been published under master 28, some 100 s after
   99.98% of the rows were trained, when we gave the machines back. So there is no held-out loss, and no faulted run.

The cause of 2 and 4 is not established. Each deposed master was alive and had announced its address. The suspects are etcd, which every doubting
agent reads; 1,700 TLS handshakes on the new master's one core; and its check of 24,000 files. Patience used to double up to 64 s, which would probably have
ended the churn. It now stops at 12 s (`master-election.md`), and returns to 4 s after a single save.

`master-election.md` has what was changed, and `hundred-cores.md` the nights that followed.

## The finer rules

The manual states the rules that a user needs. These complete them.

- When the servers are the limit, most waiting shows at shard 0, which hands out the turns.

Turns limit the rows in flight. Large steps are cheaper, since a weight that many rows share travels only
once. But if 800 workers each had a large step under way, much of the input would be in flight.
