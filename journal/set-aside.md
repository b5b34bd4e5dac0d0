# A silent server that has nowhere else to go

## The problem

A backup whose machine paused for 10 s was sent 1.4 to 1.9 shards ([checkpoints.md](checkpoints.md#measured)). The master ended its attempt after 2 s, although no other machine could take a successor.
When the machine woke, its agent killed a process that had all but 10 s of the shard in memory. The successor loaded the disk, and fell further behind meanwhile.

## Options

| Option | Verdict |
| --- | --- |
| Wait longer for the verdict. | The job stands still until then. |
| Give the old process the next attempt's number. | One number names one process, and probes and recovery rest on that. |
| Make it a joiner while it is silent. | Its primaries would keep their links and their log for it, and go on reporting it. |
| **Leave it out of its shards, and keep its attempt.** | Built. |
| The same for some seconds, even where a spare is at hand. | Every real loss would leave its shards with two replicas for that much longer. Not built, so with a spare a pause still costs a whole copy. |

## The rule

A server is *set aside* while its machine is silent, no other machine could take it, and each of its shards has two other replicas in sync. The master decides that anew in every review, and saves nothing.
Once the server reports, it is an ordinary joiner. Once a machine joins, or a shard loses another replica, the attempt ends as it always did. So recovery from disks meets no new case.

The Spin model already removed live backups and primaries, and let them join again. In the simulator a server comes back this way in about one seed in forty.

A machine that wakes has been silent for long, and its agent may report before its server. So the server's silence then counts from the waking. Nor does that gap teach the master that reports come late.

## Measured

`bench/checkpoints.py --gigabytes 2.7`, one run on three cores of a host at a load of 74: after a pause of 10 s the same process was in sync within 6.9 s, and had received **0.38 shards**.
That misses the aim of a fifth. It is the log of those 17 s, at 60 MB/s, so it does not grow with the shard. After a reboot the figure is still 1.26.
