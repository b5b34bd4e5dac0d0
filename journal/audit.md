# The audit from outside

The recorder, checker and fault drivers in `tests/audit` were written apart from the system, from its
documents and public interfaces. They use one inside fact: a dense matrix deals key k to shard
k % servers. Everything below ran on one shared 32-core machine, at a load of 80 to 320, between
commits 6270248 and 0d900da.

## What a record has to prove

A count of input rows shows a lost or doubled update, but not an acknowledged step that was lost and
then redone, which is the likely way to break the first promise. So each step also adds to a row for
its own attempt on every shard. The model then says whose version of each step each shard kept. That
one table checks acknowledgements, fences, and reads of updates that were later lost.

Whole reads would not fit: 32 tasks on 6 shards are 192 cells for each matrix and step. A worker keeps the
stalest cell, which decides the third promise, and one at random. A step takes about 100 bytes, compressed.

## Promises, and what checks each

| Promise | Made in | Checked by |
| --- | --- | --- |
| The five | promises.md | Every run below |
| Each input row once; a redone step covers the same rows | architecture.md, client.md | Every run |
| A read shows nothing that is later lost; one attempt is one process; status shows only saved clocks | promises.md | Every run |
| Disk faults take a copy out of service, and it catches up | architecture.md | `drive.py --faults disks` |
| A job resumes after power loss everywhere, and outlives an etcd member and `run` | operations.md | `drive.py` |
| A lost shard, or an old store, stops the job with its cause and no model | liveness.md | `all-copies-gone`, `all-disks-old`, `old-store` |
| A worker that reports is never replaced | liveness.md | `report-storm`, `clock-stall` |
| Queues are bounded | architecture.md | `clock-stall`, which stays far below the bounds |
| A superseded worker, primary or master exits | client.md, operations.md | `zombie-*` |
| The model is whole although the master or a server dies in export | models.md | `*-dies-in-export`, `hail.py` |
| No process is left behind; exit codes; loopback and the secret; draining; the quality gate; the same dump for any shape | operations.md, models.md | Only their authors' tests, in `tests/cluster` |
| Input is read once or refused clearly; frame limits; versions are refused by name | input.md, network-and-store.md | Only their authors' tests |
| Copies of AdaGrad tables are the same after a failover | architecture.md | Not from outside: the checker needs exact sums |
| A failed `fdatasync` | network-and-store.md | Not from outside, apart from a full disk |

## Runs

No run broke a promise.

| Runs | Seeds | Rounds | Faults | Half-saved steps met | Longest stall after healing |
| --- | --- | --- | --- | --- | --- |
| `drive.py --rounds 46 --overlap 4` (before it had power loss) | 101-106 | 276 | 695 | 89 | 18.4 s |
| `--rounds 14 --overlap 5 --hold 45` | 201, 202 | 28 | 73 | 18 | 3.0 s |
| `--rounds 30 --overlap 4 --hold 2 --pace 0.003 --bulk-keys 30000` | 301, 302 | 60 | 158 | 30 | 3.7 s |
| `--rounds 30 --overlap 5 --hold 4 --pace 0.01` | 401-404 | 120 | 380 | 75 | 6.7 s |
| `hail.py`, 115 jobs | 20 each from 1000, 2000 ... 5000; 6000-6014 | | about 2,400 | 49 | 0.9 s |

| Scenario, once each at full size | Result |
| --- | --- |
| Report storm: 800 tasks, 20 matrices, 4 servers, a report every 10 ms | The master used 82% of a core, was held to 5%, and paused for 10 s. Nobody was replaced. |
| Clock stall: 800 workers, 64 servers | The empty server led again after 5.0 s. 3,365 dials in all, queues of at most 199 kB, and the largest server grew from 29 to 35 MiB. Nobody was replaced. At the normal rate of reports the master used 3.8% of a core. |

The clock stall's limit of dials, set beforehand, came to about 3,560. Four dials a worker is no storm, but
it is more than the one that would do.

## What it found

**Three waits run in series.** The 18.4 s above was an outage of everything, after which one server's
machine never came back under its name. Ten more tries took 18.5 to 22.9 s: up to 4 s to elect a master,
10 s until the silent server is given up, and then 8 s for that same server's disk. Both other copies are
back all that time. The model was tiny, so loading a large one could push this past 30 s.
`machine-lost-in-outage` repeats it. The last two waits now overlap when two disks are back, and three
runs took 14.5 to 15.0 s.

## Can the checks fail?

`test_checker.py` doctors a record for each check. `without_safeguards.py` runs real builds:

| Removed | Caught by |
| --- | --- |
| Nothing | Passes, three times of three |
| Fence | `superseded_attempts_change_nothing` and `successors_resume_after_acknowledged_steps` |
| Sync | `model_holds_acknowledged_steps`, `successors_resume_after_acknowledged_steps` and `reads_show_only_lasting_updates`, in the run with power loss |
| Read gate | `reads_are_within_the_bound`, in five runs of five |
| Save before publish | `an_attempt_is_one_process`, in one try of three. In all three a job ended early; the one that I looked into said that its store was older than the servers' state. |
| The server's duplicate check | **Nothing.** A client asks a new primary what it holds, and sends only the rest. |
| That check, and the client's too | The client fails the job: `shard 3 holds steps that task 2 never sent`. |
| Only the client's | Passes, so the server's check does work on real processes. |

## Wrong guesses

- I expected the 40 s zombie to need the fence. It passes without one: by then its step is a duplicate,
  and the master's dismissal is waiting in its socket. `zombie-meets-fence` holds the successor back and
  keeps the master out of reach.
- Killing processes cannot show a missing sync. The driver now copies a loop device's image, which holds
  only what ext4 had written.
- The first three "violations" were mine. Bulk keys were drawn afresh by each attempt, so shards that kept
  different versions of a step had other totals. That is allowed, and promises.md now says so.
- `nice` did not starve the master at all (12% of a core before and after). Nineteen spinning processes on
  its core do.
- An agent kills a stopped process as soon as it is replaced, so a zombie's agent must be paused too.

## A test that was changed after it failed

`GivesALargeStepTimeToArrive` counted all dials (3, then 5), and now lists the servers dialled. For servers
that is stricter, since it names them. It no longer implies that the master is dialled only once, which was
wrong for a master that stays silent. It fails with the allowance for large frames removed, and with it
made a hundred times longer.
