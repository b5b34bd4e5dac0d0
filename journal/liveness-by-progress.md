# Liveness by progress

## The problem

The detector asked only whether a process reports. `tests/audit/hangs.py` shows what that missed. The
stall is the time in which status shows no new step, so it can be up to a report short.

| Hang | Before | After |
| --- | --: | --: |
| A read in a built-in trainer | For good | 4.0 s |
| A custom worker asleep | For good | 4.9 s |
| A custom worker before it joins | Over 30 s | 4.0 s |
| One sync | 16.5 s | 4.3 s |
| One sync on each of two servers | Over 30 s | 4.3 s |
| Every sync on two servers | Not run | 4.3 s |
| A sync on all four servers | Not run | 14.5 s |

With the new verdicts switched off, 23 of 600 simulator seeds fail.

## Hung

Each process times its own unaided work, and the master compares that with what such work has taken.
The servers' word that reads wait for a task is not enough: it cannot tell a task that computes from one that
waits for another shard, and it is silent when the last task hangs. It only chooses between the short limit and the long one.

A hang and an honest long step look alike until the step ends. So the first verdict may be wrong, the successor
gets four times as long, and a step that finishes raises the limit for everyone. Doubling would cut a 60 s step off four
times, for 75 s; quadrupling does so twice, for 25 s. The price: a successor that hangs again before its first step costs
20 s, and a third 80 s. A program that always hangs at one step is retried ever more rarely, and never fails the job.

When all disks hang, nothing shows that the wait is unusual, and replacing them takes shards down to their
disks. I left that case at the long limit, above the 10 s of other hangs.

What was wrong at first:

- The long limit was 20 s. After another fault, that left no time to restart within 30 s (1 seed in 20,000).
- One late report restarted the count, so a stall could escape for good. Witnessed time now accumulates.
- A joiner's honest 6 s write of its backlog was taken for a hang. A disk gets the short limit only if commits wait for it.
- A read that hung on a primary showed as no disk wait, so its healthy joiner was replaced again and again.
- A master paused together with a server believed that server's queued complaints about its peers.

## Slow

The measure is the time for which the job waits for one server alone: commits for its sync, or reads for its
reply. That covers disk, link and processor without knowing which, and is near zero for all when all are slow.
The figures are in docs/reference/performance.md. Without a spare, handing over the lead took the cost of a slow link from 63% to 36%.
With all four disks at a third, nobody moved.

Equal servers are not equal from second to second. On saturated 9 MB/s links one shard's connection starved
for ten seconds at a time, and three runs moved a healthy server. Once that used up the
spare, and the job stayed 37% slow. So:

- A server's share is the mean of two of its shards, not their maximum, and is compared with the others' mean, not their median.
- Mild lag counts for less, and for nothing until 5 s after a repair.
- A machine that was found slow is the last resort, not forbidden.

Only one run at that rate followed the last of these changes. It moved the right server and no other.

I also ignored commits that had waited over 2.5 s, taking them for hangs. A slow disk with large entries takes
that long over every commit, and was never moved.

The simulator found two more: a task that catches up keeps the others waiting without being slow, and
acknowledgements can come last from one shard merely by their phase. Workers now time only reads that went to several shards.

A server that moves is ended first and copied afterwards, so its neighbour leads two shards meanwhile. That costs a third
until the copy is done, which on 9 MB/s links is well after 20 s.
