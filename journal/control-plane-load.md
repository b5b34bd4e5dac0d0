# The control plane's load, measured

The designs are in `candidates.md`, `one-channel.md`, `placement.md` and `store.md`. This page judges them against their targets. `simulator.md` has the costs.

## On separate machines

`bench/rig.py` on 24 virtual machines of 76 cores, whose traffic crosses a tunnel on the same cores: three one-core members of etcd 3.4.23, three one-core masters,
17 four-core hosts with 59 agents each, and one for the commands. The job has 800 workers and 64 servers, steps of 131,072 rows and splits of 250,000. It keeps the hosts over 85% busy, at about
50M rows a second. Each figure is one run, and these processors vary up to twofold. The rig flatters, since 59 agents share a host's first contacts.

Seconds until 1,006 agents that start at once are listed. The target is 20, or 60 when two busy loops starve each member:

| etcd | 71d9c1c | Now | Now, with `--join` |
| --- | --- | --: | --: |
| Plain | Not after 30; etcd was still saturated at 95. With 870 agents, 22 | 2.1, 2.5 | |
| Starved | Not after 70 | 6.0 | |
| TLS and a password | | **64.5** | 3.3, 3.5 |
| Both | | Not run | 3.5 |

At etcd's default cost, a password without `--join` misses the target, and must: a thousand first logins are 27 s of three cores. The manual now makes logins cheap (`candidates.md`), which this rig has not run.

| | Target | 71d9c1c, 870 agents | 22b294b | fc3d780 | fc3d780, TLS, password, `--join` |
| --- | --- | --- | --- | --- | --- |
| The master's packets a second | 1,000 | 4,278 | **1,107** | 964 | 896 |
| Its machine, busy | 25% | 46% | 22% | 22% | 19% |
| The busiest etcd process | 10% | 17% | 6.5% | 6.4% | 6.8% |
| etcd's machines | | 15 to 32% | 8 to 15% | 9 to 12% | 9 to 13% |
| First row, seconds | 8 | 7.7 | 7.1 | 5.4 | 7.1 |
| Next master, seconds | | 7.4 | 7.2 | 3.9 | 7.2 |
| Training lost with it, seconds | 10 | -3.8 | -0.4 | 2.7 | 1.4 |
| Replaced meanwhile | 0 | 0 | 1, as slow | 0 | 0 |
| Worker killed; stopped; paused with its agent | no slower | 0.1; 1.1; 3.3 | 0.3; 1.4; 3.1 | 0.1; 1.4; **6.6** | 0.1; 1.7; **4.8** |
| The same for a server | no slower | 0.5; 1.7; 1.7 | 0.3; 1.3; 1.7 | 0.1; 2.0; 1.8 | 0.2; 1.2; 1.6 |
| 64 servers on 40 machines spread, seconds | 15 | | 6.4 | | 7.0 |
| Listed after 30 s without etcd; the masters; the network | 20 | | 0.8; 3.1; 3.1 | | 1.1; 5.8; 4.4 |

Packets are those of connections that stayed open for the 20 s measured. Training lost is the rows missing from 30 s at the pace of the 15 s before, so it has a noise of some seconds.
Counting the tunnel and the kernel, etcd's busiest machine is over 10%. Candidates have since come to read a third as often while a master beats; that was not measured here. A candidate lists a silent agent for a minute, so the simulator's figure below is the stricter one.

**A worker whose whole machine pauses was found later than before,** which missed the target: after 3.1 to 6.6 s, against 3.3 s. Its machine reports only every ten seconds, so the verdict waited for a server to miss it.
With pulses (`one-channel.md`) it took 2.2 s among 200 workers on loopback, in one run. In the simulator, at 800 workers, the successor starts after 2.4 to 2.55 s.

**Healthy processes were replaced as unreachable:** three at 22b294b and one at fc3d780 while servers spread, and three in the two nights at fc3d780. In the case that we read, a primary's link to a newly placed
backup took over 4 s. `links.cc` allows a new link 6 s more, but seems to have taken this one for a link that had worked. It is not fixed.

## What each change gave

In the simulator, with 875 machines. Seconds until all are usable; "never" is 210.

| | Plain | A third of a core | A password |
| --- | --: | --: | --: |
| 71d9c1c | never | never | never |
| The etcd client keeps its connections, and logs in once | 29 | 55 | 156 |
| It spares a slow member logins | | | 65 |
| Only candidates use the store (1,000 machines) | 20 | 44 | 55 |
| `--join` | | | 20 |
| fc3d780, four seeds | 17.6 to 19.6 | | |

What remains is first contact: without it, the plain case takes 3 s. After outages of the store, the masters and the network, 1,000 machines took 10, 13.5 and 19.6 s.

| 800 workers and 64 servers | Servers doubled up | Every task trains after | Replaced | Packets a second | Master busy |
| --- | --: | --: | --: | --: | --: |
| 71d9c1c | 10, 15 | 61 s | 260 | 5,200 to 6,500 | 70 to 85% |
| One paced channel, and moves side by side | 18 | 51 s | 326 | 1,216 | 16% |
| Links that outlast the job | 0 | 23 s | 0 | 1,626 | 25% |
| News stands in for a roll call | 0 | 23 s | 0 | **1,443** | 22% |

The simulator missed the target for packets, where the rig just met it. `one-channel.md` has what was done since.
It did predict the rig, which it had not seen: 4,100 packets against 4,278 for the old master, 55 s against 64.5 with a password, and verdicts on killed or stopped processes within about half a second. It overstated the old master's
busy share (59% against 46%). It also charges etcd for the whole state at each save, where the real master writes a difference.

Over ten seeds, a stopped worker is replaced after 0.8 to 1.8 s (before: 1.1 to 1.6).

## Where it stops

At fc3d780, `--trial scale` replaced healthy workers from 3,200 workers on, and at 10,000 some task stood still for 30 s. We blamed the crowd that greets a returning candidate. **That guess was wrong:**
the new master's own first round with each machine kept its core full for over 28 s.

| Cause | Change |
| --- | --- |
| A stream's opening, the first report, the pace and the placement each had a packet. | The first two share one, and so do the last two. |
| Agents reported again after 10 s if no pace had come. | They keep the last master's pace. |
| Servers were heard at any time in the round. | Machines without workers hear of a new master first. |
| A restarted agent waited up to 20 s to dial. | At most 2 s. |
| Stragglers put off every verdict on an unheard server, and every placement. | A server that its peers miss is judged at once. Successors wait 8 s at most, once nine tenths have come. |

Now, with `--matrices 3`. The larger jobs have `--step-ms 3000`, so steps of up to 6 s, and servers 16 or 32 times as fast as the master, so that the master binds.

| Workers × servers | Every task trains after | Packets a second | Master busy | Then the machines of the master, a server and a worker reboot |
| --- | --: | --: | --: | --- |
| 800 × 256 | 24 s | 1,100 | 16% | Every task advances within 13 s, and the model is exact. |
| 10,000 × 8, two seeds | 34, 49 s | 5,600 to 6,600 | 71 to 86% | Within 27 s, and exact. |
| 10,000 × 64, seed 1 | 93 s | 6,700 | 87% | Within 30 s, with only planned moves. Stopped over 50 s later, before the model was checked. |
| The same, seed 2 | 34 s | 5,900 | 74% | **A healthy worker is moved as slow** after 28 s, which ends the trial. |
| 15,000 × 8 | 49 s | 7,700 | 100% | Not reached: two healthy machines were already called silent. |
| 20,000 × 8 | 83 s | 7,700 | 100% | A task stands still for 30 s. |

The last two rows lack the last change above. **10,000 × 256 was not run, so that target is still not shown:** 64 servers already take over 20 minutes to simulate.
With the trial's default steps of up to 14 s, 10,000 × 8 also fails, since a few first steps are judged hung before any long one has been seen.

The steady load is a report and a grant for nearly every split, since the saved state allows each of 10,000 tasks only five. The next design would deal splits to groups of workers.
A candidate that is new to 8,000 machines also needs over a minute to meet them, and a job that starts meanwhile doubles workers up and then moves them.

With servers no faster than the master, they bind first:

- At 5,000 workers, four servers were saturated and a task stood still for 30 s. We suspect the probe that a waiting worker sends each shard every second.
- At 10,000, a server's handshakes take longer than their limit of 15 s, and never end. We guessed that workers who redial after 6 s were the cause. Keeping the connection changed nothing, at 5,000 or at 10,000.
  Launching a few hundred workers a second has not been tried.

With 256 servers, or with 64 and first contacts twice as slow, healthy workers were replaced as unreachable at the start: 185 in one run. A first contact is now timed from the last Hello that its shard answered, and none are.

## In the tests

`ctest -R trial_` runs small forms of the trials. At cd6af9d, with the old control plane, `crowd` (with and without a password), `night`, `lost_master` and `late` fail; `outages` and `verdicts` pass.
The three tests in `tests/cluster/test_scale.py` fail on release 0.2.0: 162 logins for 40 agents, 984 packets a second where 800 are allowed, and no two moves together.

The last of them once waited for ever: one late machine stayed idle beside a machine with two servers. Agents measure their disk once, at their start, and nothing moved to a machine that seemed
under half as fast. That is our reading of the code, since the measurement is not logged. Giving the test spare machines hid it, and was taken back: a server that shares a machine should take an idle one, whatever that measured.

## The finer rules

The manual states the rules that a user needs. These complete them.

- 256 servers are no burden to the master, but were tried only with 800 workers.

With 1,006 agents on 17 hosts, 800 workers and 64 servers, the master's machine was a fifth busy, and etcd took under 7% of a core (`bench/rig.py`, before release 0.3.0).

| What runs out | At about | Why |
| --- | --- | --- |
| A master with one core | 10,000 workers | Granting splits takes most of its core, and a recovery takes nearly the promised 30 s. With more workers, the master falls behind and replaces healthy ones. |
| Servers with one core each | 5,000 workers | Each server has a connection to every worker, and their messages saturate it. |
| Rows in flight | 130 million rows, divided by the time of a turn | More rows in flight would [cost quality](../docs/reference/learning.md#steps-and-turns). If a turn takes 1 s, a job can train 130 million rows a second. |
| The master's state | 15,000 workers | The state is one value in the store, and takes about 90 bytes for each worker before compression. |
