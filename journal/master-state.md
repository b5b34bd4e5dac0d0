# The master's state

## One value, saved whole

The master must never show or order anything that its successor could contradict. It keeps a draft, in
which it decides, and the last saved copy, from which alone it builds placements, fences, launches,
grants and status. After every save it compares that copy with what each connection has had, and sends
the difference. A restart, a new connection and a normal step are therefore the same code, and there is no
queue of actions to recover.

A key for each task would write less, but a decision that spans a server and its three shards would need
a transaction, and the fencing check would be repeated for each key. It was not built. The whole value is
small enough:

| 800 tasks, 64 servers, 20 matrices | State | Master's CPU |
| --- | --- | --- |
| Simulator, a short job with master faults | 79 KB | 7.6% of a core, start-up included |
| Idealized cluster, 900 agents, many splits in hand | 207 KB | 0.7 to 1.3%, without sockets or store |
| Local processes, busy machine | Not measured | 5.5% |

Reports change only their sender's record. The pass over all tasks runs ten times a second and after
events, and a large job groups urgent saves for 50 µs a task.

## Private state, and an outbox

Twelve files wrote to one public structure, and only a comment kept the draft from being sent. Now
`MasterState` has the named transitions, `Cluster` is a view made of constant references, and `Outbox`
builds every order from a `SavedState`, a type that only the store can make. Status is the exception: it adds live
figures to the saved state, and is held back until a save has confirmed the master.

I first meant to give the view accessors. Constant reference members protect as well, and left every
reader's text alone. The simulator's fingerprint over 300 seeds was 91536cd130703f53 before and after 377d953.

## An outdated store

Epochs and attempt numbers do not reveal a restored store if nothing failed in between. Grants do: the
old state would give a task's sequence number to another split, and rows would be trained twice or never.
So ledgers report how many splits each task has touched, and a resumed master grants nothing to a task
before it has checked that number or the worker's own.

## A shard's last disks

The master remembers the last in-sync set of two or more, with each member's machine.

- **Dropping a dead member at once was wrong** when the others were silent. It gained nothing, and it
  disqualified the one disk that had come back. The configuration now changes only when a remaining member
  reports.
- **Keeping those machines free deadlocked** (simulator seed 4048, the one failure in 25,000). One shard
  needed a machine for its second copy; all were reserved for another shard, whose servers could not move
  until the first had two copies. A reservation is now a preference, and a server is moved off a machine
  whose disk a peer needs.
- **Shortening the wait for an absent disk lost data** (seed 3188). Giving up a silent server takes 10 s,
  and a lone disk then waits 8 s more. With the two overlapped, seed 4048 recovered in 11.7 s instead of
  19.6 s, but in seed 3188 a corrupt lone disk led just as the good one returned. The full wait stays
  for a lone disk. When two are back the waits overlap, since both would have to be bad: that took the
  outage with one lost machine from 18.5-22.9 s to 14.5-15.0 s (three runs, busy machine), and 6,000 seeds passed.
  Servers load their files during the 10 s, so loading costs only what it takes beyond them.

That last case shows a limit which no timeout removes. If a shard's only remaining disk has lost its tail,
and neither the store nor a running worker remembers the steps in it, those steps are redone from the
input. It takes a fault in every copy at once. A lone disk therefore [no longer leads](lone-disk.md) without proof.
