# Machines without a server, so that a slow machine's server can leave

## The problem

In [the nights at 6c2de59c](where-the-time-goes.md#the-nights-at-6c2de59c), one machine got a quarter of its time for a whole night, and set the pace as a backup. The master named it, but could not move its server: every machine had one.
We had meant to try `--servers 95`. Reading the code showed that this would have done nothing. A server moved only to a machine with a free core, and a `deep` worker's threads take all eight.

## Questions for a hundred machines

Steal that wanders among a hundred real hosts cannot be staged on one machine, and twelve machines seldom include a very slow one.

1. In one loan, is a night with 93 servers, which may move to the other seven machines, quicker than one with 100?
2. Where do the 80 s go that the faults cost?

## The first loan

Two calm nights, one after the other, in a loan of 277 core-hours. Both had the rule below for moving, and trained exactly 12 billion rows to a loss of 0.11822 on the 2 million held-out rows.
These hosts were the slowest so far: a row took 7.6 µs in workers and servers, against 4.9 at 6c2de59c.

| Servers | Seconds | Million rows a second | Servers moved | The last task ended, after 90% of them |
| --: | --: | --- | --: | --: |
| 93 | **331** | 40 | 4 | 2 s |
| 100 | **493** | 42 for 90 s, and then 28 | 0 | 83 s |

**One run each cannot give the gain,** and the hosts grew more crowded during the second. What the runs show is the mechanism.

- While slowness wandered among ten machines, both jobs ran at about 42 million rows a second. The four moves of the first gained nothing that we could see, and cost nothing either. Only one of them left a machine that was among the three worst.
- In the second run, one machine then got 0.22 to 0.27 of its time for 250 s. The master named it throughout, and the job ran at two thirds of its speed. That is the case of 6c2de59c again, and it cost about 80 s.

So spare machines are an insurance against a machine that stays slow, and they do little against slowness that wanders.

## The rule

A `deep` job with standing turns, on over 50 machines, leaves a sixteenth of them without a server, and rounds down to whole rings. A slow server may move to a machine that would be no more crowded than its own. Among those it prefers the one that loses least time to its host.

| Option | Verdict |
| --- | --- |
| **Leave a sixteenth spare** | Chosen. Each server has 8% more work on 100 machines. A lost machine's server also finds a machine of its own. |
| Move a slow server beside another server | Not built. That machine would then carry twice the bytes, and set the pace itself. |
| Move by steal alone, several rings at a time | Not built. Of the ten slowest machines, about a third changed in each 20 s, and a move takes as long. |

A job on 50 machines or fewer has several servers on each, and keeps no spare.
In the simulator, a third of the seeds with steal give each worker all cores of its machine. With that forced in every seed, 1,500 passed.

## The last task crawled

The second run's last 83 s were a bug of their own. A machine that got a fifth of its time still held 3.4 million rows when all others had finished, and trained them at 35,000 a second, in steps of about a thousand rows.

A step may take four seconds at the average worker's speed, and that average divides by all tasks. With one task left of a hundred, the limit was a twenty-fifth of a second of its own work. Smaller steps are slower by the row, which lowered the limit again.

| Option | Verdict |
| --- | --- |
| **A task that achieves over twice the average sizes its steps by its own speed** | Chosen. It needs no new message, and changes nothing while tasks are within a factor of two. |
| Servers count the unfinished tasks in each reply | A task that is paused or starting would still drag the average down. |
| Any task uses its own speed if that is higher | It would lengthen the steps of half of all tasks, also while a joiner needs them short. |

## Questions for a second loan

1. Do the default settings, with both changes, meet 240 s calm?
2. Where do the 80 s go that the faults cost, and does a night end within 300 s with them? The fifth is drawn with seed 2031. A second run takes the next seed whose draw falls in the other class: with or without a whole shard.

## The second loan

[Its nights](where-the-time-goes.md#the-nights-of-release-060) took 396 s calm, and 425 s with faults, at e148203d. **They showed that moves can cost more than they gain.**
Ten servers moved as slow in those two nights. During two of the moves the job ran at under half its speed for 20 to 30 s, while the new replicas caught up through crowded hosts. No move was followed by a clear gain.

A server moved after 6 s of lag. So we counted how long one machine stays the pace setter, in the three calm nights of both loans:

| Seconds of lag without a break | Spells | Million rows a second meanwhile |
| --- | --: | --- |
| 5 to 20 | 41 | 19 to 52, and mostly about the night's mean |
| 20 to 40 | 3 | 20, 24 and 42 |
| 263 | 1 | 28, where the night had done 42 |

Nine of those spells were cut short by a move, but in the night without moves too, four of six ended within 10 s.
A server now moves only once it has lagged for twice the time that its shards take to copy, which is about what the move costs. The wait is 30 s at most, since a very slow server of 8 GB must not hold a job for minutes. Small servers still move after 6 s.

The third night had that rule, at 32e46889. Four servers moved in it. During those moves the job ran at 19 to 34 million rows a second, against a usual 33, until its last 20 s. That is one run.

**What is not shown.** No two runs had the same neighbours, so neither the spare machines nor this patience has a measured gain of its own. We keep them because two of the last three loans had a machine that stayed slow, and nothing else helps against that.
The last task ended within 3 s of 90% of them in the two nights whose tails we timed after the cure, but so it had in most nights before. Only the unit test shows that cure by itself: steps of 66,000 rows, against 5,018.

**Wrong guess.** We expected 60 million rows a second from leaving out the two or three worst machines. On these hosts the tenth worst was nearly as slow as the third.
