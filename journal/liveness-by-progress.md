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
| A sync on all four servers | Not run | 5.2 s |
| Every sync on all four | Not run | 5.4 s |

With the new verdicts switched off, 23 of 600 simulator seeds fail.

## Hung

Each process times its own unaided work, and the master compares that with what such work has taken.
The servers' word that reads wait for a task is not enough: it cannot tell a task that computes from one that
waits for another shard, and it is silent when the last task hangs. It only chooses between the short limit and the long one.

### A successor that hangs too

A hang and an honest long step look alike until the step ends. To keep the promise after any number of hangs, the master would
have to cut off every attempt within 30 s, and so kill a long step for ever. One of the two must give way after some number of attempts.

| Limits for attempts 1, 2, 3, 4 | Hangs in a row within the promise | Lost on a lone 60 s step |
| --- | --: | --- |
| 5 s, doubling | 3, but 1 if the first limit was 15 s | 75 s, 4 restarts |
| 5 s, quadrupling (built first) | 2, but 1 likewise | 25 s, 2 restarts |
| 5 or 15 s, 15 s, 15 s, 2 min (chosen, 6d52370) | 3 | 35 s, 3 restarts |

Quadrupling also multiplied the predecessor's allowances, and the whole of an outage that it had sat through. Once the simulator hung successors on
purpose, 2 of 4,000 storms broke the promise under it, and none of 5,000 under the chosen limits, which depend only on the count.

I considered two other ways, and built neither. Processor time does not tell the cases apart: honest steps wait for devices, and hangs spin.
Leaving the fenced attempt running would show whether its step ever ends, but it keeps the memory and locks that its successor needs, and
successors would still be cut off every 15 s until then.

### Every disk at once

No peer then shows that the wait is unusual, and the likeliest cause is a pause of shared storage. Restarting every server in such a pause
only adds a reload, so at first this case waited for the long limit: 14.5 s. A shorter limit would have bought the target with those restarts.
The agent now supplies the missing evidence, by making a write of its own. It is as large as the server's may be, since a small one would
overtake honest large writes on disks that are merely slow. If the agent's write hangs too, a restart would not help, and the long limit stands.

### Loading

A load was timed as a whole, against 20 MB/s, so a hang in it cost over 40 s even in the simulator's tiny jobs (2 of 100,000 seeds). Now each record
counts as progress. Making the weights, which includes reading a warm start, still shows none and keeps the old allowance.

### Mistakes

What was wrong at first:

- The long limit was 20 s. After another fault, that left no time to restart within 30 s (1 seed in 20,000).
- One late report restarted the count, so a stall could escape for good. Witnessed time now accumulates.
- A joiner's honest 6 s write of its backlog was taken for a hang. A disk gets the short limit only if commits wait for it.
- A read that hung on a primary showed as no disk wait, so its healthy joiner was replaced again and again.
- The slow-disk scenario allowed 20 KB/s, so the log's occasional padded write of 128 KiB was rightly found hung. It now delays each write by 0.2 s.
  Counting part of a write as progress would be wrong: commits would wait just as long, and nothing would end that.
- A master paused together with a server believed that server's queued complaints about its peers.

## Slow

The measure is the time for which the job waits for one server alone: commits for its sync, or reads for its
reply. That covers disk, link and processor without knowing which, and is near zero for all when all are slow.
The figures are in [slow-machines.md](slow-machines.md#what-a-slow-machine-cost-020). Without a spare, handing over the lead took the cost of a slow link from 63% to 36%.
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

A server that moves is ended first and copied afterwards, so its neighbour leads two shards meanwhile. `slow-machines.md` weighs that cost.

## Four more from new seeds

- **Lateness was added to the 15 s floor,** which is already all that the promise leaves after another fault. Two hangs in series then took over 30 s (seed 967579). It now adds only to the 5 s floor.
- **An export was timed while its shard could not commit,** so the healthy primary went in place of its lost backup (6775).
- **A joiner that hung in a snapshot had two stalls,** its own and its primary's view of it. Each report made the other the longer, and each change dropped the time witnessed so far (2627). Only its own now counts.
- **A hung server's machine was avoided although its agent had just shown the disk to work.** When all four hung, two successors had to be moved back to their disks.

## Still open

`simulate --seed 1407574 --weather storm` breaks the promise at 8234418, as 1 seed of 40,000. An election, a destroyed machine, a lost launch and a hung disk take 19 s in series. Only then does the job's one
worker join, and its first step hangs, for which nothing shows a usual time and the floor is 15 s. Shrinking that floor to what is left of the promise would mend it, but would also cut off
an honest first step after every slow start. Not built.

## The finer rules of 0.3.0

The manual states the rules that a user can see. These complete them.

- A start, stop or exit is reported at once. The master also calls on any machine whose worker a server misses, and a machine is silent from when a report was due or called for.
- Machines share 100 reports a second, and primaries another 100. A shard in trouble reports every `--report-interval-ms`.
- Work is hung after 5 s if the job waits for it, and a load or an export after 7.5 s for one piece. The limit is 15 s if nobody waits, and for a custom job's very first step.
- Successors that stick at the same point get 7.5 s (15 s in a custom worker's own code), 15 s, 2 minutes, and then four times as long each.
- Once faults in series have held a task still for 20 s, the fixed limits of 7.5 and 15 s fall to 5 s.
- Of two ends that cannot reach each other, the one with more broken links goes, but never a server while it catches up.
- A wait for storage raises the limit on hangs only if it recurs, and never beyond 15 s.
- A server goes even as a shard's last replica if its agent's test write overtakes its own.
- A slow server stays if neither a move nor a new lead saves a tenth of the job's time, or if it serves far more keys than the others.
- Before training, a server fails the job after 4 crashes, and a disk that a shard cannot do without after seconds.
- A process is `unreachable` in about 2 s, or 8 s if the link has never worked, no commit needs it, or, once in 30 s, some packets still pass between the two servers. It is 10 s later if other workers keep that server busy.
- A pull counts as a wait only while the program is blocked on it or polls it.
  The limit is 5 to 15 s, or twice the longest that such work has lately taken in the job, if that is more. A new master inherits the lengths of steps.
  A step that does not even compute gets at most 20 s; the work of its Parquet reader's process counts as computing. For a custom worker, that holds from an attempt's fourth step, unless steps have been so long more than once or a predecessor hung there.
  On a machine with more processes than cores, a worker's start is not timed while its neighbours are still getting through theirs.
- Each successor that sticks at the same point gets longer, and the third gets 2 minutes. That takes twice as many if they first save steps that leave the cursor alone. Scoring counts its tries by split, whichever task has it. So work that really takes long gets through after a few restarts.
  A custom worker avoids them by pulling during a long step; reading storage with its own code counts as computing.
- When most processes stall alike, as in an outage of storage, one worker or exporting server is replaced as a trial, and the rest only if that helps. A master whose publishing hangs makes way for a new one.
- A server whose disk is slow, but finishes its writes, stays if no other machine can take it and one of its shards lacks two quick replicas.
- The slow workers of one machine count as one and move together, if they are at most half of the tasks.
- A job survives any number of preemptions. From the fourth kill in a row without progress, the machine is avoided, and after 30 each try waits a second.
  It fails if a task crashes 4 times without saving a step, or a server up to 7 times without staying in sync. A kill for lack of memory counts as a crash. In a job with input, only a step that moves the cursor clears the count of crashes.
  A program that cannot be started (no log file, no `fork`, exit code 126 or 127) counts against its machine, which is then used last. So does a worker that ends before its first report, on a machine where none has reported while others have. It counts as a crash only when no other machine is left to try.
  An input file that is missing or forbidden is a crash, since another machine may have it.
  A full or failing disk ends the job only if a shard cannot commit without it for five minutes, or for seconds before training.

## The finer rules

The manual states the rules that a user needs. These complete them.

- When most processes stall alike, as in an outage of storage, one is replaced as a trial, and the rest only if that helps.
- A hung process is replaced. Each successor that sticks at the same point gets longer, and the third gets 2 minutes, so work that really takes long gets through after a few restarts.

A server is `disk_failed` if it cannot read files that it has just rewritten. Its memory is still right, so it first hands its shard to a backup, and goes when its shards can spare it.

The master waits longer when the fault may not lie with the process. That is so when most machines fall silent together, when reports are arriving late, and while a large message is still on its way.

A process is `hung` when it spends too long on one piece of work. Time in which it waits for the rest of the job, or moves bytes to or from storage, does not count.

The limit is 5 to 15 s, or twice the longest time that such work has lately taken in the job, whichever is more. For example, if a step has lately taken 12 s, a worker gets 24 s for its step.

Long work looks like a hang until it ends. So when three attempts in a row have been replaced at the same point, the next gets 2 minutes, and each further one gets four times as long. A worker that waits for an answer from remote storage gets 55 s once a replacement has not helped.

A server that keeps crashing fails the job if its shards cannot spare it. If they need it only because another server is away, the job first waits five minutes for that other server.

An input file that is missing or forbidden counts as a crash, because another machine may be able to read it.

A task's crashes may be the fault of its machines, as when new machines lack a mount. So while an untried machine is left, a task fails the job only if at least two of its crashes were on machines where a worker has already trained.
