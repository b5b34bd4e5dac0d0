# Getting to the full night

The goal is 800 workers, 64 servers and 12 billion rows in ten minutes, at 90% of the fault-free speed while
machines fail. The figures are in `docs/large-runs.md`. This is how we got them, and what is missing.

## Twenty machines first

Eight workers and four servers, each server with its full 62.5 million weights in three copies.

- **The job stood still for its first 10 s**, with servers reported silent for up to 5 s. The first pushes were
  faulting in 1.5 GB of tables on the thread that also sends heartbeats. On our own virtual machine, touching fresh
  memory costs 4.2 ns a byte. Worse, the failure detector learnt from those silences, and took 4.6–5.6 s over
  each real failure in the next minute. Tables of 64 MiB and more are now touched while the copy loads, in the background.
  The start takes as long as before, but detection fell to 2.0–2.7 s.
- `count` over 400 million rows stayed exact through a server's power loss, a paused worker, a partitioned server and
  a loss of power everywhere, etcd included. After that last fault, training resumed in 16 s.
- The history checker passed all five promises there: 63 attempts, 26,443 steps, 17 of them found half saved, through
  power loss on one machine and on all, two-way and one-way partitions, and a destroyed master and server.

## Two changes made before they hurt

- A worker asked every shard for an acknowledgement 600 ms after a step. Steps at full size take about that long, so the
  messages would have doubled exactly when the servers were saturated. The wait now follows the worker's own pace.
- One `--out` URL would have taken some 20 GB on one machine. Writes now follow redirects, and the storage script deals
  the parts over all hosts.

## An eighth of the servers

A server was 60% busy in the fault-free run: half of that was Nightjar, and the rest the tunnel and the disk. We had expected
all servers to be saturated. We profiled only one; with machines that differ twofold and a bound that ties everyone together, the
slowest one probably sets the pace.

The faulted run kept 83% of the speed, against a target of 90%.

- Each of eight silent machines cost about 2 s of detection: 8% of the run.
- A lost server's neighbour leads two shards and feeds the newcomer until it has caught up, and everyone waits for that
  neighbour. Its shard is also the last to catch up. This cost most of the rest. Three servers of eight were lost here; at full
  size the same schedule would hit two or three of 64, but each would slow the job as much while it lasted.

Not tried: several small shards on each server, so that a lost server's load spreads over many; and feeding a joiner from
a backup, which has time to spare. The first multiplies frames unless shards on one server share them.

## 800 workers on one machine

The first try made 7.5 million rows in 200 s. The pacer shrank the steps of every late task, although the servers were what was
slow, and every few frames became a log entry with three syncs. After both were changed, 100 million rows took 349 s and 344 s on a crowded
machine, and 89 s when it had emptied. Quality held in all three; see the manual.

- Another try was confined to 16 cores, in a scheduling group that other work starved. It stalled for 45 s and went through a master
  election before we stopped it. The 30 s promise needs the processes to get some processor time, which that run did not.
- At a click rate of 0.5% the model predicted 4% too few clicks. A step of 390 rows then holds two clicks, and we suspect that the average of such
  steps' centring shifts is biased. Not investigated; steps at full size hold about 160.
- Those runs have 320 windows, and the full night would have 458 at its default of 32,768 rows a step. Loss has followed windows rather than
  step size (`step-size.md`), so we expect it to hold. The run with 70 workers used such steps, but has no sequential score beside it.

## Why there is no full run

We could not get the machines. Of 108 asked for to reach an eighth of the size, 77 came, hence 70 workers and not 100. Requests for 935,
135, 20 and 15 machines over the next 40 minutes were all refused for lack of capacity.

Still to do: the full night itself; the slowest 1% of steps during a failure (workers do not record step times); an unattended
rehearsal (the schedule ran by itself, but set-up was by hand); and the 90%. Storage for the full night is 1.13 TB as zstd, which
takes 56 two-core hosts about three minutes to generate, at the rate that seven of them showed.

## Beyond one master and all-to-all

On paper. A step has about 3.4 distinct keys a row, and a frame costs a server as much as 20 KB of payload, or roughly 1,000 keys with
their copies. At 32,768 rows a step, frames stay above that until about 100 servers; at 256 servers they hold 400 keys, and
two thirds of a server's time goes on messages. More workers make it worse, since quality limits workers × step rows. At 10,000 workers
and 12 billion rows, a step may have only 3,750 rows, and 64 servers would get 350 keys a frame.

The next design would put a combiner between them: one for a rack, which merges its workers' pushes by key and sends one frame to each
server, as one task with a list of cursors. The master's limit (47% of a core and 1 MB of state at 10,000 simulated workers; see
`simulator.md`) goes away with it, since the master would track racks.
