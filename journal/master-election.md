# Electing the master

Since `candidates.md`, only three agents take part, and they poll. The sections on reading and watching describe what came before.

## The problem

Some agent must start a new master when the old one's process or machine is gone, and 900 agents must
agree on which without swamping etcd. Safety does not rest on this: each save is a compare-and-swap,
and a new master rewrites the saved state under its own attempt number before it does anything else.
So the election only has to be quick, and rarely needless.

## Options

- **etcd leases and watches.** Not built. The embedded store has neither, so there would be two
  elections to test, and a lease says that a process lives, not that it can save.
- **Agents watch the version of the master's state.** The first plan, dropped on paper: that value
  holds 800 tasks' clocks, and the store's interface returns values whole.
- **A small `current` record** that names the job, the attempt and the address. The master bumps it
  once a second, but only if it has saved since the last bump. Chosen. Submitting a job swaps the same
  record, so a job and its master can never be seen out of step.

An agent claims after 4 to 5 s without a change, counting only time in which it ran and the store
answered promptly. The wait doubles with each claim that yields no working master. For its own
master, which the kernel shows as running, it waits five times as long.

## How often to read

The first version read at a fixed rate, 333 reads a second over all agents. I guessed that etcd would
not notice. With 200 agents on one machine it used 0.59 of a core, which a one-core etcd node cannot
spare. Reading less often has its own cost: after a silent loss, agents would find the new master one
by one over many seconds, and it would take the late ones for dead.

Now the master sends each agent an empty frame with every bump. An agent that hears these reads five
times less often than before, and one that misses a beat reads twice as often. Each also rests four
times as long as its last read took, so that a slow store sheds load.

200 agents and one etcd member on loopback, on a 32-core machine that other work kept at a load of
550 to 730. Times run from the signal to the first `status` answered by the next attempt.

| | Fixed rate | With beats to agents |
| --- | --- | --- |
| etcd's CPU while the job runs | 0.59 core | 0.16 core |
| Master's process killed (5 times) | 0.24 to 0.30 s | 0.23 to 0.30 s |
| Master's agent killed (5 times) | 3.3 to 4.2 s | 3.4 to 4.3 s |
| Master's agent drained (3 times) | 0.17 to 0.31 s | 0.22 to 0.30 s |
| Attempts used by those 13 faults | 13 | 13 |

Not measured: 900 agents, and a loss that closes no connection.

## A master that only etcd can reach

It would beat for ever while the job stood still. So a master that has heard from no second agent
for about 9 s says so in the record, and any other agent may then claim. One agent's failure to
connect is not enough, since the fault may be its own.

## A store restored behind the servers' backs

Epochs alone cannot show this: a backup taken a minute earlier has the same epochs but lacks some
grants, and would hand out those splits again. With the embedded store, the master therefore writes
each save's sequence number into every server's folder before it acts on that save, and `train` and
the next master compare the two before they write anything. The marks are not synced. One that lags
after a power loss cannot blame a sound store, and the master's own comparison with the ledgers
remains as the second check.

## The real election in the simulator

The simulator ran stand-ins for the agent and the election: a fixed four seconds of patience, and a
random machine as the winner. `src/agent` now holds the agent, the election and the master's beats
as state machines, and the simulator runs them against a store that loses replies.

The first 40,000 seeds found a broken promise that the stand-in had hidden (seeds 14406, 16044,
20560 and 42367). Patience doubled with each claim that yielded no working master, up to 64 s. That
was meant for starved masters, but three or four masters that lose their machines while they load
look the same. After the last fault the agents then waited 32 or 64 s, against a promise of 30.

- Doubling only for claims that deposed a live master would be exact, but the deposed master would
  have to write to a record that it no longer owns.
- Chosen: patience grows by four seconds a claim and stops at twelve. A starved master beats while
  it loads, and time in which the store is slow does not count, so a longer wait bought little.
  The four seeds now recover in 13 to 21 s.

## Watching instead of polling

A night with 872 agents and one one-core etcd member never published (`turns.md`). Reading the code afterwards showed three loops that feed themselves:

1. Agents paced their reads by the last job's agent count, so a crowd that arrived after a small job asked thousands of times a second.
2. One missed beat made every agent doubt. With the right count they then asked about 1,070 times a second, which is what that member could serve.
   The master's saves queued behind them, so it missed more beats.
3. A new master met 1,700 handshakes in one turn of its loop, and its patience fell back to 4 s at its first save, before that rush had arrived.

Which of 2 and 3 did most is not known: that night's machines could not be had again.

| Option | Verdict |
| --- | --- |
| Poll, and count the registered agents | Not built. With the right count, idle agents still ask 730 times a second, and hear of a job up to 2.6 s late. |
| Watch a second key that only rings | Not built. Every ring makes all agents read at once, and it cannot be written together with the record. |
| Watch only while idle or in doubt | Not built. A lost master would make 870 new connections just when its successor needs etcd. |
| Watch the record for good | **Chosen.** A beat costs etcd about 170 µs an agent, and the master no longer sends its own. The embedded store's watch is a poll. |
| Let patience double when a deposed master was alive | Not built. One that was paused or cut off is alive too, so three such faults would break the 30 s promise. |

A silent watch proves nothing, since etcd may be down. So a candidate still reads before it claims. But candidates start one after another, 100 ms apart,
and stand 20 ms apart for a vacant seat, which they now all see at once. Handshakes get 10 ms of each turn. A master counts as settled only after ten beats,
and until then has 5 ms more for each agent.

`bench/crowd.py`: 870 agents after a job of 7, on a 32-core machine at a load of over 100. One run each.

| | Polling (8c2c6fd) | Watching |
| --- | --: | --: |
| Idle: requests a second, and etcd's cores | 1,375 and 0.60 | 147 and 0.22 |
| Training | 147 and 0.19 | 73 to 109, and 0.22 to 0.27 |
| Launch to first row | 7.8 s | 2.9 s |
| Master's machine killed | 4.4 to 5.3 s | 4.6 to 5.3 s |

In the simulator a quarter of the agents have a watch that never delivers. That found a mistake: such an agent waited 1.5 s between reads even when it knew
that there was no master, and with a flapping store the next master took it for lost.

After several masters have failed in a row, the master candidates wait up to 12 s before they elect another.

## The finer rules

The manual states the rules that a user needs. These complete them.

- A master that lacks the machines to go on makes way within about 10 s for a delegate that hears an agent which it does not. If all three delegates are cut off with it, other agents with the master role take their seats.
- A restored store shows if a process or a disk knows of a decision that the store does not, or if a live master finds, after a save, that its save before is gone.
- It also shows if an agent knows of more saves than the store holds. Twice a second, one of the agents of shard 0's servers is told the count, and keeps it on its disk. A status waits until all of them have its save's count there, or for 0.5 s. A new master gives no status until one of them has reported, or 2 s have passed.
- A new master adopts the running processes, and changes nothing until it has heard from every shard.
- After five crashes of the master in a row on one machine, that agent leaves the master to another. The job fails when no untried agent is left, or eight have tried.

A job cannot be resumed from a store that was restored from a backup. That holds also for a job that had since failed, or been replaced, resized or continued.
