# Three candidates, and links that outlast a job

The candidates of this entry are now called *delegates*, since a candidate is also a version that awaits `promote`.

## The problem

At 71d9c1c every agent held a lease, two watches and several connections in etcd, and every job and every new master began with a handshake
from each machine. 875 agents that started together collapsed three one-core members. Making etcd's client gentler (`store.md`) ends the collapse,
but the load still grows with the cluster, and with a password a thousand logins are 80 CPU-seconds whatever the client does.

## Who holds the agents' connections

| Option | Verdict |
| --- | --- |
| One master process that outlives jobs | Not built. It would have to shed each job's logins, page and stuck uploads by hand, and its loss still makes a thousand agents find and greet a successor. |
| A registry for the idle cluster, and a connection to each job's master as before | Not built. The least change, but every job and every new master still costs a handshake for each machine. |
| The new master dials the agents | Not built. Every agent would need an open port, and the handshakes remain. |
| **Each agent links to all three candidates, and the master's agent carries the links to it** | Chosen. A new job or a new master needs no handshake and no first contact. The master stays one process for one job, and the stored records and the election keep their form. |

The price is three connections for each agent and a local hop. Frames for the master gather for up to 20 ms, so that the hop does not double its packets.

The hop also gave the master a new way to go deaf, which the simulator found twice in 2,500 seeds: with only its agent paused, or with the local connection reset
again and again, it took healthy machines for lost. Now the agent writes to it ten times a second. When that stops, the master's listening clock stops, and so do its beats.

## Who is a candidate

| Option | Verdict |
| --- | --- |
| Leases | Not built. A lease says nothing of whether agents can reach its holder, and the simulator's store has none. The record does have one, but only so that commands can ignore a cluster that is gone. |
| Candidates beat in their record | Not built. An idle cluster would write for ever, and recent releases of etcd let only root compact. |
| Whoever misses a candidate removes it | Not built. One agent with a broken network would unseat all three, and the master with them. |
| **A challenge in the record** | Chosen. An agent that misses a candidate marks its seat, and takes it if the mark stands for 4 s. The holder clears the mark if it reaches the store and some agent reaches it. |

Only *reserves* challenge promptly: each candidate names four, by a hash of their names. When all three candidates die, the other agents ask the reserves for the new
ones, and so stay off the store. If the reserves are gone too, they take turns at the store: 60 a second, or 20 if each needs a login.

With three readers, polling is cheap (every 600 ms while a master beats, else 200), so the watch, its threads and the agents' turns at reading are deleted.

Two more faults came from the simulator. A link to a machine that had rebooted looked open for longer than a new master waits, so a seat now carries a
boot number, and a new master's address makes agents redial a link that is stuck. And a job waited out the whole patience for a master whose agent had already lost its seat, which
with a hang on top broke the 30 s promise. Such a claim now counts as vacant.

## Logins

An agent keeps the candidates' and reserves' addresses in its folder, and a candidate keeps its port, so a restart needs no login. A machine that has never
been in the cluster knows only etcd's address, and etcd offers nothing that a client could write and another read without logging in. So `--join` names other agents. It is off
by default, since it needs fixed addresses. A hint file shared between the agents of one host would have passed a packed test rig and helped no real cluster.

`bench/crowd.py`: 1,000 agents that may all run the master, and three members of etcd 3.4.23 with TLS and a password, each held to one core. One run on a 32-core machine
at a load of 50 to 100, so trust the counts more than the times. Both include the `agents` commands that were waiting, at one login each.

| | Logins | etcd's CPU-seconds | All listed after | Of which, starting them |
| --- | --: | --: | --: | --: |
| New agents | 1,021 | 89.2 | 55.6 s | 8.5 s |
| New agents, with `--join` | 13 | 2.2 | 6.8 s | 6.2 s |
| All killed, and started again | 37 | 4.3 | 11.2 s | 8.4 s |
| The three candidates killed at once | 33 | 4.1 | 9.0 s | |
| Idle for 20 s | 1 | 2.3 | | |

The first row misses the target of 20 s, and no client can meet it: its logins alone are 27 s of three cores. That run also found the dead candidates of the rows below it in the store.

So the login itself must be cheap. bcrypt is slow to protect a password that can be guessed, and one of 128 random bits cannot. The manual now sets etcd up with such a password and `--bcrypt-cost 4`.
**An etcd at its default cost still misses the target** (56 s in the simulator) unless agents have `--join`.

| Not built | Why |
| --- | --- |
| The candidates' addresses in lease numbers, which old releases list to anybody | Recent releases have closed that hole. |
| Addresses copied along with the secret | They go stale, and the secret is often mounted read-only. |
| Logging in by certificate | The gateway refuses it, so it needs a gRPC client. |

The same benchmark at cost 4, without `--join`, one run with the agents on nine cores at a load of about 40:

| | Logins | etcd's CPU-seconds | All listed after | Of which, starting them |
| --- | --: | --: | --: | --: |
| New agents | 1,004 | 11.4 | 13.3 s | 10.9 s |
| All killed, and at once replaced by new ones | 1,031 | 15.8 | 26.3 s | 7.2 s |

The second row took 108 s at first, so there the logins were not the cause. The newcomers found dead candidates, left the first third of their turns to reserves that did not exist, and spaced their reads as if each
needed a login. In the simulator, with 3 ms a login, 1,000 agents take 19.0 to 19.9 s, nearly all of it first contact, and 51 s with etcd at a third of a core.

TLS and passwords work with etcd 3.4.23, 3.5.16 and 3.5.30.

## With first contact charged

`simulate --trial crowd|outages|lost-delegates --machines 1000 --workers 64 --servers 16 --matrices 3`, seed 1. Seconds until the master has heard every machine. A candidate's first contact with
1,000 machines is 10 s of its core by itself.

| Event | Seconds | Logins |
| --- | --: | --: |
| Started at once, no password | 17.6 | |
| The same, with etcd at a third of a core | 43.6 | |
| With a password | 56.5 | 1,203 |
| With a password and `--join` | 17.9 | 4 |
| etcd, all masters or the network back after 30 s | 10.0, 9.4, 17.3 | 207 in all |
| All three candidates lose power during a job | 15.8 | 6 |

Two changes were measured alone. Counting a dial's timeout towards its backoff took the network's return from 19.4 to 17.4 s. Longer turns at a store with a password took that run's logins from 681 to 228.

## Admitting newcomers

I expected to need a limit on handshakes in the listener. Handshakes already get only 10 ms of each turn, in order of arrival, and a dialer that is refused
or times out spreads its next try over 4 ms for each agent, so a candidate meets about 250 a second. A link that has merely gone silent is kept. It is probed with one message, as are the other two, whose next news could be half a minute away.
Beyond 1,000 agents a change is passed on at 1,000 a second, since each answers a new master with a report: at 10,000, all at once, that got the master deposed.

## The finer rules

The manual states the rules that a user needs. These complete them.

- The delegates also use the store for a draining agent that hands over a stopped job's replicas. It tries the store itself only if none of them can.

Every agent stays connected to all delegates. A delegate that stops answering is replaced within seconds.
