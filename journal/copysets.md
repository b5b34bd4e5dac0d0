# Which machines share a shard

## The problem

The deep night loses a fifth of all machines at once, servers among them. What that does to a shard depends on how many of its replicas are left.

| Left | What happens |
| --- | --- |
| Two or more | The job goes on after the verdict. |
| One | The shard commits nothing until a second replica is whole, and the job waits for that copy: see [mass-preemption.md](mass-preemption.md). |
| None | The job waits five minutes for the disks to come back, and then fails. It never goes on from less than it acknowledged. |

A *copyset* is a set of machines that holds all replicas of some shard. Twenty of 100 machines include a given three with a chance of 0.7%, so the chance of losing the job is nearly proportional to the number of copysets.
One ring of N servers has N. The fewest possible, if all machines hold their share, is N/3.

## The odds

Each row is 200,000 random draws, with one server on a machine. Each cell gives one ring, and then small rings.

| Machines lost | Servers | Replicas | Copysets | Some shard has none left | Otherwise, some has one |
| --- | --: | --: | --: | --: | --: |
| 20 of 100 | 100 | 3 | 100, 36 | 48%, **23%** | 52%, 76% |
| 20 of 100 | 33 | 3 | 33, 11 | 18%, **7.6%** | 70%, 65% |
| 20 of 100 | 12 | 3 | 12, 4 | 6.8%, **2.7%** | 44%, 33% |
| 20 of 100 | 100 | 4 | 100, 25 | 10%, **3.1%** | 73%, 47% |
| 20 of 100 | 32 | 4 | 32, 8 | 3.2%, **1.0%** | 35%, 17% |
| 20 of 100 | 100 | 5 | 100, 20 | 1.8%, **0.5%** | 28%, 10% |
| 20 of 100 | 30 | 5 | 30, 6 | 0.5%, **0.1%** | 9.1%, 3.1% |
| 2 of 12 | 12 | 3 | 12, 4 | 0, **0** | 36%, 18% |
| 3 of 12 | 12 | 3 | 12, 4 | 5.5%, **1.8%** | 76%, 49% |

So no placement makes three replicas safe against a random fifth that never returns. Fewer servers, a fourth replica, or a `--domain` for machines that go together do. With three or more domains, the loss of one leaves every shard two replicas.

## Options

| Option | Verdict |
| --- | --- |
| Spread every job's replicas, and let placement form the groups. | Three times the ports and processes: see [spread-replicas.md](spread-replicas.md). |
| Groups of exactly three servers. | `--servers` would have to be a multiple of three. |
| **As many closed rings as the servers can form.** | Taken. The first rings take the one or two servers that are left over. Each is a ring of 3 to 5 servers, whose recovery the simulator already covers best. |

A job stores which kind it has, so one that release 0.3.0 began resumes on its one ring. With up to five servers the two are the same.
A ring of four needs two servers outside the largest domain, which `tight-layout-ignores-zones.py` showed: eight servers need four there, where one ring needs three. Where the other domains lack that room, the job keeps one ring.

**The price.** Two lost machines of one ring leave three shards on one survivor, which must send them all. In one large ring, two lost neighbours leave two shards on two survivors.
So such a stall is rarer in small clusters, and longer. We took that for less than half the chance of losing the night.

## Whole rings

A ring of four has four copysets, so the first eighth's 11 servers had nine, and 12 have four. A job that gets a server for each worker now gets one or two more, if that makes whole rings and there are machines for them.
Losing 3 of 12 machines then ends it in 1.8% of draws, and not 4.1%. With 91 servers on 100 machines, 33 copysets become 31, which changes little: **a random fifth still ends about one such job in five.**

That is the least for three replicas on so many machines. Packing the same servers onto a third of them would give 7.6%, but triple those machines' traffic, their writes, and what a lone survivor must send. We did not try it.
One ring of five has fewer copysets than two of four, but needs five machines where they need four.

Where each machine takes two or three servers, dealing them out in turn shifts the rings on each round, unless the machines are a multiple of three. By calculation, 20 machines then have up to 20 copysets.
The first layout now stacks rings on the same machines, which gives 9 with three servers each. It does so only within one domain, and later replacements do not keep the stacks.

`test_lost_ring.py` follows a lost ring on real processes. If its machines come back without the replicas, the job fails at once. An agent that has lost its whole folder is a new machine, so then the job first waits its five minutes, and status says so. Neither publishes anything.
