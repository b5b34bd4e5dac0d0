# Mixed steps and lost bases

Two old limits had neither a fix nor a proof. This is an argument on paper about each. No cure was built or measured, and **neither is settled.** Each has a script that is expected to fail: `shards-keep-different-attempts-of-a-step` and `cleanup-by-age-destroys-current-version`.

## Shards that keep different attempts' values for one step

A worker dies after shard 0 has acknowledged its part of a step, and before shard 1 has received its own. The successor redoes the step, and only shard 1 applies it.

If a server may acknowledge its part by itself, this cannot be avoided. The first promise makes shard 0 keep its part. Shard 1's part existed only in the dead worker, and depends on weights that have moved on, so nobody can compute it again. The second promise demands that shard 1 get some update for that clock. So it gets the successor's.

That argument covers only designs in which shards acknowledge one by one. Two others would avoid the mixture:

| Design | What it costs |
| --- | --- |
| Shards log a step, but apply it only once the worker says that all have it. After a crash, the master asks every shard, and has the step applied everywhere or nowhere. | A second message to every shard before a step can be read, and a second log entry. A step that is logged but not decided holds up pulls at the staleness bound. |
| The worker first stores the whole step on one shard, from which a successor sends the missing parts. | Every update crosses the network twice, and is logged twice. |

The first is the one to try. It changes the log's format and the ledger, so it needs the simulator and the Spin models.

## A damaged base, or storage that deletes old files

A delta needs its bases, so one damaged file spoils every version that builds on it. Any version that shares a file has that risk, and the only cure is a second copy, which is what `--no-delta` writes.

For storage that deletes by age without saying so, take two worlds. In one, nothing is ever deleted. In the other, a cron job removes files that are a day old. Until the first deletion, every request gets the same answer in both. So a program that writes a delta in the first world writes it in the second too, and loses its current version there.

This shows that no program can both write deltas by default and be safe on such storage. It does not show that deltas must be the default. What could still be tried is to write a delta only on bases that are younger than the oldest file that the folder has been seen to keep. A fixed age limit would then delete only what is older than every base, unless no job runs for a while.
