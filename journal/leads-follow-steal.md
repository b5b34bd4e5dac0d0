# Leads follow steal

## The problem

The [calm night at 1a12758a](where-the-time-goes.md#the-calm-night-at-1a12758a) took 270 s, and one slowed machine at a time set its pace. We believed that this machine had handed over its lead, and held the job up as a backup.

**That was wrong.** We joined each second's record of every machine with the list of primaries, and took the machine with the least time for its work:

| That machine | Seconds | Share of the time that it wanted | Its tunnel ran | Its server's busiest thread ran | MB/s in; out, roughly |
| --- | --: | --: | --: | --: | --- |
| Still led its shard | **205** | 0.27 | 0.26 | 0.27 | 85; 75 |
| Led none | 29 | 0.17 | 0.16 | 0.21 | 60; 0 |

The master's status agrees: 297 of the 417 that named a pace setter named a primary. A tunnel takes 0.13 of a core, and 1.05 ns for each byte in either direction.

During the night, 26 machines got under half of their time for some 10 s, and we saw three leads handed over, each after 10 s or more. The [old rule](slow-machines.md) looks for one outlier in the whole job, and waits until it has lagged for 6 s. Four or five machines were slow together, and they took turns at being last.

## The rule

Agents report the machine's steal. A server's *strain* is its work over the share of the time that its machine got in the last 2 s. Work is 0.5, and 0.5 more for each lead.
A primary whose strain is over 2.5 hands over to the backup that would have the least, if that is a fifth less and workers are waiting. Any in-sync replica may lead, so no promise and no proof changed. In one seed of eight, the simulator's machines report steal in spells of 4 s.

| Option | Verdict |
| --- | --- |
| **Each shard compares its replicas' steal** | Chosen. Steal tells by how much a machine is slow, which waits do not, and any number of shards can act at once. |
| The old rule, with less patience | It finds one machine, and its false moves grow more frequent. It stays for slow disks and links. |
| Move the replicas away | A copy passes through the full tunnel, and a night has no spare machine. |
| [Commit on two of three](slow-backup.md) | Not built. It does nothing for a slow primary, and the target was met without it. |

The limits come from replaying the shares of two real nights. In that model the job runs as fast as its most strained machine allows, at 72 million rows a second at most. A second with a hand-over loses 0.3 of its rows, which is a guess. Its first form followed the first night's speed with a correlation of only 0.7, so trust only the order.

| Most strain | A lead stays away for | First night: million rows a second (hand-overs) | Second night |
| --: | --: | --- | --- |
| No hand-overs | | 40.9 | 48.3 |
| 2.5 | 60 s | 54.0 (64) | 57.9 (60) |
| **2.5** | **300 s** | 56.0 (40) | 60.9 (29) |
| 2.2 | 300 s | 55.6 (65) | 60.8 (49) |
| 2.0 | 300 s | 54.9 (87) | 60.2 (68) |

## What it gains

**In [the rig](pace-rig.md),** nine machines had three slowed ones in different rings. The figures are million rows a second from the moment of slowing, so they include the 3 to 8 s until the hand-overs. We ran `bench/pace` with `--machines 9 --files 32 --relay-ns 1.6`, on 32 AMD cores without AVX-512, from a script that chose the machines and did not let a period settle.

| Shares of the three | The old rule alone | With this one |
| --- | --- | --- |
| 0.23, 0.3 and 0.38, for 18 s | 3.35, 3.47 | 3.57 |
| 0.2, 0.27 and 0.35, for 22 s, with quicker AdaGrad and no save points | 3.08 | 3.95, 3.89 |

In the first line the weights' threads were full on every slowed machine, [for another reason](slowed-backups.md), and a save point's cut fell into the last second. The second line's host lost about a seventh of its time.

**One machine at half its speed** keeps its lead, since its strain is 2. In the first line's three jobs it cost 14, 16 and 8%, where the aim is 10%. The unslowed host was 88% busy, so those figures flatter.

**On a hundred real machines,** the night at c991e92e took 236 s, with 60 s for the stay. Its hosts were others, and less crowded by the replay above, so the 270 s are no baseline for it. It also made only one save point, as told below.

## What went wrong

- **Hand-overs spoiled four of that night's five cuts.** A primary kept its lead until its part was uploaded. But the master moved the lead in the very review in which it saw that, before the cut had noted the part, and so dropped the cut. Our test had no cut, only a report of one. A part now [survives a hand-over](save-points.md), and leads no longer wait.
- **A stay of 60 s was too short.** About 20 hand-overs only took a lead back, and a third of those machines soon gave it up again.

## The first 25 s

The first night ran at about 30 million rows a second from 7 to 18 s. The records show three causes, and we could not weigh them.

- The worst machine got 0.11 to 0.25 of its time, and led its shard until 17 s. In the second night eight leads moved 2 s after training began, and it ran at 43 to 49 million from its fourth second.
- Nearly every id is new, and travels and is logged with its key. A row took about 400 bytes into the machines, against 270 later. It took 146 of log, against 110.
- For about 6 s a machine spent 1.4 to 1.75 cores in the kernel, against 0.9 later. Fresh pages are the likely cause.
