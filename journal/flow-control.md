# Waiting at the bound without storms or deadlock

## The problem

When one shard stalls, 799 workers end up waiting on it, and what frees them is one more push from the
800th. A single bounded queue fills with their reads and locks that push out. Polling instead costs Angel
256,000 requests a second at this size.

## Decision

Reads and pushes are bounded in different ways, because they drain for different reasons.

- Uncommitted pushes drain by replication alone. So plain TCP back-pressure is safe for them, and the planned
  special admission for the lowest clock was not needed. Fences come on the master's connection, which is never paused.
- Parked reads drain only when other workers push, so they must never close a socket. Over budget, the server
  throws away the keys, keeps the few bytes that say what the read waits for, and tells the worker when to
  send it again. That is one extra message, at a moment that the server picks.

Released reads go out 100,000 keys at a time between turns of the loop, so replication and reports keep moving.

## Acknowledgements ride on replies

On the small machines that we target, a round trip costs the server about 58 µs whatever it carries. A separate
acknowledgement for each step would add half again to its messages. Every reply therefore carries the count of saved
steps, and the bound itself guarantees that it keeps up: a read at clock c cannot be answered before the reader's
own step c − bound − 1 is committed. A worker that wants to know sooner sets a flag.

## Time stands still for a paused server

A server that wakes from a 40 s pause would report every peer and task as silent for 40 s. Its internal clock
advances by at most 300 ms between two turns, so it only ever reports silence that it was awake to hear.

## One connection for each shard

A worker used to have one connection to each server. After a failover one server leads two shards, and pausing the
connection for one of them silenced the other. The master saw an idle shard that workers could not reach, and replaced
healthy workers and servers (`overload.py one-shard-backs-up`).

Credits for each shard on a shared connection would also work, at the price of a second flow-control protocol on top of
TCP's. A connection for each shard costs nothing while each server leads one, and deleted the code that shared them.

That was not enough: a paused connection also hides the worker's probes. So the primary sends heartbeats to a worker that it has
paused, whose frame is still arriving, or whose step is in a queue that moves.

The simulator's remaining "could not reach" verdicts had another cause, though we had put them down to this one. A worker
that had no placement yet counted every shard as late.

## Replies

A reply was built as soon as its read was allowed. Four paused workers with 16 reads of 32 MiB each took a server to
2,065 MiB; now it peaks at 180 (`overload.py paused-readers`).

A limit for each connection alone grows with the number of workers. A shared limit alone lets a few paused workers starve
the rest. So there are both, small replies ignore the shared one, and a worker that holds it for 2 s without reading is disconnected.

## Every queue

| Where | Queue | Bound |
| --- | --- | --- |
| Worker | Unsaved steps | 64 steps, or 128 MiB and one step |
| Worker | Unanswered reads | 16 |
| Worker | Unsent requests | Those two, once for each connection; a connection that is given up is closed |
| Worker, server | Reports | One; a newer one is not queued behind it |
| Any | A frame that is arriving | One for each connection, of at most 256 MiB |
| Primary | Uncommitted steps, and requests of over 256 KiB that are arriving | 64 MiB and one request, and 256 KiB read from each worker |
| Primary | Keys of waiting reads | 64 MiB a server |
| Primary | Waiting reads | 16 for each connection |
| Primary | Unsent replies | 128 MiB and one reply, and 2 MiB for each connection |
| Primary | Acknowledgements that wait for a commit | One for each connection and entry |
| Primary | Heartbeats | Sent only to a connection with nothing unsent |
| Primary | Sent to a backup, not yet acknowledged | 16 MiB, and one entry or one 4 MiB read |
| Backup | Entries not yet applied | What the primary has not committed, and that window |
| Replica | Hellos before it leads | One for each connection |
| Replica | Fences before it leads | 64; the master repeats them |
| Replica | Disk work | One log write, one snapshot write, one read for each backup, and a window of received pieces |
| Replica | Old rows kept for a snapshot | A quarter of the snapshot, or 64 MiB |
| Replica | Log on the disk | 256 MiB or one and a half snapshots, what arrives during the next snapshot, and a joiner's backlog |

Two things are bounded less well than we would like. Frames that are arriving, and the one more step, grow with the number of
workers if their links are slow: see [the bound on large requests](bugs/large-steps-exhaust-server.md). And while a shard
cannot commit at all, repeated fences and Hellos add a few kilobytes a second, until the master repairs the shard or ends the job.

A primary's report scans every task, to name those that are silent. That is 800 comparisons a few times a second, and was left.

## When each queue is full

Shard 0 hands out turns while its uncommitted rows and the open turns leave room for a step. No promise depends on them, so they are not logged.
A dense key takes two bytes. A push names the keys of a recent pull instead of repeating them, and pushes and replies leave out zeros.

A worker has its own connection to each shard. A step or a reply holds at most 128 MiB for each, and a full queue may take two more frames from every worker.

| Queue | Bound | When it is full |
| --- | --- | --- |
| A worker's unsaved steps | 64, or 128 MiB | `Commit` waits. |
| Uncommitted steps | 32 MiB a shard | The primary stops reading from a sender until its step is committed, or half the queue is free. |
| Waiting pulls | 16 a worker; 64 MiB a server | The server asks for the keys again later. |
| Keys of recent pulls | 128 MiB a shard | Pushes carry their keys. |
| Unsent replies | 128 MiB a shard, and 2 MiB a worker | Pulls wait. A worker that takes nothing for 2 s must reconnect. |
| Sent to a backup | 16 MiB | The primary waits. |
