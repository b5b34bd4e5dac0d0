# Electing the master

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
