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
