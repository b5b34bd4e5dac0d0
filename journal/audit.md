# The audit from outside

The recorder, checker and fault drivers in `tests/audit` were written apart from the system, from its
documents and public interfaces. They use one inside fact: a dense matrix deals key k to shard
k % servers. All but the runs on several machines, which say so, ran on one shared 32-core machine: the first audit at a load of 80 to 320,
between commits 6270248 and 0d900da, and then [the closing audit](#the-closing-audit).
[The audit under saturation](#under-saturation) found an update applied twice. The latest covers [the deep model and the core's new boundary](#the-deep-model-and-the-cores-new-boundary).

## What a record has to prove

A count of input rows shows a lost or doubled update, but not an acknowledged step that was lost and
then redone, which is the likely way to break the first promise. So each step also adds to a row for
its own attempt on every shard. The model then says whose version of each step each shard kept. That
one table checks acknowledgements, fences, and reads of updates that were later lost.

Whole reads would not fit: 32 tasks on 6 shards are 192 cells for each matrix and step. A worker keeps the
stalest cell, which decides the third promise, and one at random. A step takes about 100 bytes, compressed.

## Promises, and what checks each

`everything.py` runs all in the first table. The audit does not repeat the second: those rest on their authors' tests.

| Promise | Made in | Checked from outside by |
| --- | --- | --- |
| Acknowledged updates survive a server, the master, and power loss everywhere | The goal, promises.md | Every `drive.py`, `hail.py` and scenario: the authors table against each acknowledgement |
| Each (task, matrix, clock) once; superseded attempts are refused | The same | The same: counts and marks on every shard; `zombie-*` |
| No pull is staler than the bound, or shows what is later lost | The same | The same: the stalest cell of every read |
| Status never goes back, and shows only saved clocks; one attempt is one process | The same | The poller, in those and in `week.py`, across `cancel` and resume too |
| Every task advances within 30 s of the last fault | The same | Every time without faults in those records |
| Report storms replace nobody; a restarted server is not overwhelmed | The goal | `report-storm`, `clock-stall` |
| Each row once in a built-in trainer, with turns, large steps, archives and a warm start on other servers | README, input.md, learning.md | `week.py`: every weight of the model. |
| In `deep`, each row reaches the embeddings and the network once, and each value gets a row | deep.md | `deep.py redone crowd` |
| Its replicas agree to the bit, in weights and in Adam's state, also after a warm start | deep.md, testing.md | `deep.py bits warm`, `deep.py replicas` |
| The level sample holds each row once, and scores and export have one shift | input.md | `endings.py` |
| The columns' averages are the sample's, and scorers apply those that are published | learning.md, model-format.md | `endings.py` |
| Thinned pushes keep their mean; a shard's several parts are whole | learning.md, model-format.md | `week.py --thinned --web` |
| Repeated keys are pushed as their sum | client.md | `drive.py --sparse` |
| etcd may demand TLS, a certificate and a password | network-and-store.md | `--guarded`, in `drive.py`, `week.py` and `endings.py` |
| A redone step covers the same rows | recovery.md | Every record of `recorder.py` |
| Merged and deferred gradients count once | architecture.md | `--gradients`, `--saturated`, `--sparse`. AdaGrad's squares, and reads of sparse rows, only by unit tests and the simulator |
| Old, empty, damaged and full disks, and a failed sync, cost no update | recovery.md | `drive.py --faults disks fail-sync`, `lone-old-disk` |
| A hung or slow process, disk or link costs only time | liveness.md | `drive.py --faults delays`, `hangs.py`, `overload.py` |
| Queues are bounded, and a joiner catches up | architecture.md, recovery.md | `overload.py`, `clock-stall` |
| A job outlives etcd's members, its agents and its command; drains lose nothing | running-a-cluster.md | `drive.py --faults machines`, `week.py` |
| A lost shard, or an old store, stops the job with its cause and no model | recovery.md | `all-copies-gone`, `all-disks-old`, `old-store` |
| Publishing, rollback and promotion are atomic, and a reader follows them | versions.md, serving.md | `week.py` kills each, on a path and on nginx, under a reader; `*-dies-in-export` |
| A repeated command resumes a night and never trains it twice; a rolled-back night can be trained again | nightly.md, versions.md | `week.py` |
| A refused model is not published, and a job does not undo a rollback | gate.md, versions.md | `week.py`: `max-loss` and `parent` |
| Held-out rows are scored once | options.md | `week.py`, by their number |
| The feature hash and the keys | schema.md, model-format.md | `tracers.py` computes them from those pages |

| Promise | Made in | Checked only by |
| --- | --- | --- |
| Input is read as written, or refused by name; Parquet equals CSV | schema.md, input.md, parquet.md | `tests/cluster`, and [tries as a user](#limits-that-were-faults) |
| The gate's other checks | gate.md | `test_gate.py`, `bench/gate_months.py`, and the same tries |
| Encryption, the job's key, signed records, no password in logs | security.md, network-and-store.md | `test_encryption.py`, `test_job_key.py`, `test_secret.py`. The audit's links are encrypted, but it does not look at their bytes |
| The queue and deadlines | jobs.md | `test_queue.py` |
| C, Python and the command predict alike; the page, metrics and alerts | serving.md, watching.md | `test_serving.py`, `test_watch.py`, `test_alerts.py` |
| Models and jobs of 0.1.0 open | CHANGELOG.md | `test_released.py` |
| Publishing to S3 | versions.md | `test_storage.py`, on SeaweedFS. **Nothing** on Amazon's |
| Frame and line limits | network-and-store.md, input.md | Unit tests and the fuzzers |
| Quality, speed, memory and disk | learning.md, performance.md, sizing.md | Benchmarks |
| Helm, systemd and Slurm | deploy.md | `test_schedulers.py`, in part; Slurm has **no test** |
| The full night in under three hours | The goal | The runs in large-runs.md |

## Runs

No run broke a promise.

| Runs | Seeds | Rounds | Faults | Half-saved steps met | Longest stall after healing |
| --- | --- | --- | --- | --- | --- |
| `drive.py --rounds 46 --overlap 4` (before it had power loss) | 101-106 | 276 | 695 | 89 | 18.4 s |
| `--rounds 14 --overlap 5 --hold 45` | 201, 202 | 28 | 73 | 18 | 3.0 s |
| `--rounds 30 --overlap 4 --hold 2 --pace 0.003 --bulk-keys 30000` | 301, 302 | 60 | 158 | 30 | 3.7 s |
| `--rounds 30 --overlap 5 --hold 4 --pace 0.01` | 401-404 | 120 | 380 | 75 | 6.7 s |
| `hail.py`, 115 jobs | 20 each from 1000, 2000 ... 5000; 6000-6014 | | about 2,400 | 49 | 0.9 s |

| Scenario, at full size, in the first audit | Result |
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

## The closing audit

Made apart from the authors of both the system and the checker, on the optimized build, with new seeds.
Each batch ran five `drive.py` jobs, two series of `hail.py` and the twelve scenarios side by side. Three
of the five drew from all 26 kinds of fault, one from disk faults, and one ran a local cluster. Four of
them, and half of the hail, had `--gradients`. The scenarios ran at their small size.

| Commit | Seeds from | Rounds | Faults | Hail: jobs, signals | Half-saved steps met | Longest stall | Broken promises |
| --- | --- | --: | --: | --: | --: | --: | --- |
| 5cef5b0, load up to 560 | 810001 | 141 | 337 | 30, 756 | 68 | 14.6 s | None |
| 5c54b68 | 820001 | 420 | 997 | 70, 3,029 | 230 | 14.5 s | None |
| **27f0dbc**, after the last change to `src/` | 830001 | 312 | 746 | 56, 1,872 | 171 | 10.4 s | None |

Seeds 810003 and 810004 ended early, with no model to check: `old-disk` kept its backup on the 256 MiB
disk that it copied, and the larger workload filled that. With the backup elsewhere, both ran their 26
rounds on 5c54b68 and passed. No check or limit changed.

### The logistic path

Merged pushes and deferred applying came after the checker, whose integer matrices take neither. AdaGrad's
result depends on where windows close, which a client cannot see. One window that never closes would make
it known, but would skip the folding and the replay of many windows; it was not built. Instead the rate is
10⁹ and the gradients are tiny, so that the divisor rounds to beta and each push adds exactly 2⁻¹². The
checker recomputes all five million weights. Each read also takes a weight that counts a task's steps, beside
the integer that does, and the two must be equal.

Three builds were broken by hand, to see the checks fail:

| Broken | First version | Final version |
| --- | --- | --- |
| The merger keeps only a key's last gradient | Caught: 34,256 weights | Not repeated |
| A snapshot leaves out the open window | **Passed** | Caught: 5,993 weights |
| A snapshot leaves out deferred pushes | **Passed** | Caught: 160 reads, and no weight of the model |

The likely reasons: equal steps closed a window with every round, and a backup's snapshot shows only once that
copy has restarted and then leads. Steps are now uneven, and the test mostly kills servers; the two changes
were not tried apart. The last row shows why the model alone is not enough: only the copy that leads at the
end is exported.

### As a new user

In a fresh clone, on a machine that already had the packages, `./dev demo`, the README's commands locally and on
three agents, the two nights of nightly.md and the Python example all worked. With default settings:

| Public sample | Nightjar | Reference |
| --- | --: | --: |
| Criteo, log loss | 0.4695 | 0.4701 |
| Avazu | 0.4111 | 0.4063 |
| a9a | 0.3244 | 0.3238 |
| MovieLens, RMSE | 0.8657 | 0.874 |

The references are scikit-learn's logistic regression, cross-validated and run to convergence, and
scikit-surprise's SVD at its defaults.

The manual was wrong in these places, and was corrected. Reports come every second, not every 500 ms. `./dev build`
does not build the Python module. The README's cluster command named input that does not exist. A missing file exits with 1,
not 2. `wall_seconds` includes the time before a resume. Nothing said that merged gradients are rounded twice.

## As a demanding user

A third audit took the promises that only their authors had tested, and tried them on the optimized binary, from b31aa95 on,
on a busy machine. Its oracle was `--model count`, compared key by key with counts made from the hash in input.md.

| Tried | Result |
| --- | --- |
| 47 ways to save one CSV: BOM, CRLF, quotes, spreadsheet and pandas habits, joined files and archives, cut and flipped archives, other formats | Exact or refused, but for the faults below. Two lines run together count as one damaged line. |
| A file appended to, cut, replaced or deleted in mid-job, on a path and over HTTP | Refused by name. Deleting a file that was already read, or adding one, changes nothing. |
| Storage killed for 20 s and 100 s, or stopped for 25 s; 40% of replies cut short or 408, 429 and 5xx; short ranges; no ranges | Exact. After an outage it moved within 1.7 s. |
| Five signals, `cancel`, and 25 signals at random early moments, each followed by a resume | Exact, and no process left. |
| All five agents drained in turn and then at once; `cancel` with no agent | Exact. Only `moved` replacements, and a stall of 0.3 s. |
| Four shapes; four warm starts onto other numbers of servers, each killed and resumed | One dump, and exact sums. Two warm nights scored 0.39085, one job over both 0.39093. |
| A full disk under `--out` at three points; 50 kills in export under 1,214 concurrent reads; a paused older job | The previous model stayed whole, and every read gave one model or the other. |
| Both gates; damaged models; a full standard output | Refused, and the folder unchanged. |
| Wrong, short and CRLF secrets; absent, longer and last job's tokens | As documented. No log, store, command line or environment held the secret. |
| Version 2 in the report, a part, shard files, SQLite, four store records and the handshake | Named, but for two cases below. |
| A reader written from model-format.md; `--l1 1` | Within 10⁻⁷ of `predict`. None of 8,124 features seen once was kept. |

| Fault | Now |
| --- | --- |
| **A file reached twice was trained twice**, through overlapping folders or a `latest` link. | Refused, with both names. Dropping one silently would hide a mistyped night. |
| **Joined CSV files whose second header had another order swapped columns**, at the price of one damaged line. | Refused, with the line. |
| A tar archive was read as text, and refused only for lacking a column. | Refused by name. |
| A stopped `nightjar-store` outlived a killed `train`. | Its parent's death wakes it. |
| With the input's storage down, `status` gave no reason: no read waits when no task steps. | It names a task that is reading or computing. |
| A master killed while writing its draft left a hidden file in the model's folder for good (3 in 40 kills). | The next publication removes it. |
| A part of version 2 was called damaged. | Named. |
| A server folder's `store-sequence` was a bare number. | It has a version. |
| Shard files of version 2 ended the job after 300 s with `all copies are gone`; only the servers' logs had the cause. | Status names the failure within seconds, and so does the final message. |

Left as they are:

- Hard links, and two URLs of one file, count as two files.
- Ctrl-C waits while `train`'s own `nightjar-store` is stopped.
- A secret file that gains a byte-order mark is another secret. UTF-16 without one is refused only for its header.

### Tests replaced with the lone-disk rule

Two unit tests demanded that a lone disk lead, or let a short disk vouch for another. Their four successors demand the opposite, and keep the
other assertions. The simulator lost its excuse for lost steps, so it is stricter on safety. It gained one for a stranded shard, which must
then fail with that cause. That excuse reads the master's own holders and ceiling, so a separate check now demands the ceiling, from the reports that
the master was sent. Without ceilings, 155 of 1,000 seeds fail it.

The first `lone-old-disk` passed on the unsafe build. It had three servers, and a master that misses most servers suspects itself and decides nothing. It now has five.

After these fixes, on 4698320 and with `--gradients`, `drive.py` (seed 840202, 30 rounds, 12 half-saved steps, longest stall 3.8 s) and 8 jobs of `hail.py` (from 840300) broke no promise.

## The second closing audit

Of commit **e55442c**, the last to change `src/`, on the optimized build and apart from the authors of the system and the checker.
Seven `drive.py` jobs, three series of `hail.py` and the thirteen scenarios ran side by side, with the simulator and the fuzzers, at a load of 30 to 70. Six of the jobs
and two of the series had `--gradients`. One job failed the fifth promise, through [a fault in the driver](#a-full-disk-that-came-back).

| Runs | Seeds | Rounds | Faults | Half-saved steps met | Longest stall | Broken promises |
| --- | --- | --: | --: | --: | --: | --- |
| All 26 kinds, up to five at once, held for up to 15 s | 850001-850003, 850006 | 182 | 485 | 89 | 4.3 s | None |
| Links and machines | 850007 | 40 | 102 | 18 | 4.0 s | None |
| Processes, on a local cluster | 850005 | 104 | 205 | 26 | 1.7 s | None |
| Disks | 850004 | 52 | 94 | 22 | **45.4 s** | **Progress** |
| Disks, with the driver mended | 850004, 850008, 850009 | 156 | 291 | 47 | 7.0 s | None |
| `hail.py`, 69 jobs | From 850100, 850200 and 850300 | | 2,008 signals | 56 | 0.4 s | None |
| The scenarios, at their small size | | | | | 14.6 s | None |

| With 800 workers, once each and alone | Result |
| --- | --- |
| Report storm | The master used 82% of a core, was held to 5%, and paused for 10 s. Nobody was replaced. The longest stall was 6.8 s, with steps of 3 s. |
| Clock stall, 64 servers | The empty server led again after 1.7 s. 1,718 dials, queues of at most 199 kB, and the largest server grew from 27 to 34 MiB. No worker was replaced. At the normal rate of reports the master used 5.0% of a core. |

| Also | Result |
| --- | --- |
| Simulator, 20,000 seeds from 850001 | None failed. The slowest recovery took 16.2 s. In 173 a shard was stranded, and the job failed as it must. |
| 4,000 seeds of `rollback` weather from 871001 | None failed; 14.7 s. |
| 800 workers and 64 servers: four storms and two of `master` weather, from 870001 | None failed; 7.6 s. |
| The six fuzz targets, three minutes each from an empty corpus, under ASan and UBSan | Nothing, in 114,000 runs for text, 2,015,000 for models, 64,000 for streams, 135,000 for recovery, 97,000 for agents and only 997 for frames. |
| The latest changes to input: 600,000 rows as 150 uneven `.zst` files on three web servers, two of them plain and one gzip; the same sorted by label; and one sorted file | With 26 kills among them, each `count` model had the dump of a calm job on the plain rows. A file touched after it was read failed the job by name, and nothing was published. |
| The tables of [stalls](fault-cost.md#stalls-after-a-fault-in-010) and [quality](../docs/reference/learning.md#quality) | Measured again. A master's outage stalls for a median of 0.35 s, where it was 0.20; why was not looked into. Quality was measured beside three fault jobs, with the rare case's held-out rows compressed. |
| In a fresh clone: `./dev demo`, the README's commands locally and on three agents, the two nights and the Python example | All worked. The machine already had the packages. |

### A full disk that came back

Twice, all tasks of seed 850004 stood still for over 30 s while the driver held no fault. Two of a shard's three servers kept
failing with `No space left on device`, and status said so. The other four promises held, and the model was exact.

My first guess was that the folders which moved servers leave behind had filled the 256 MiB disks. A second run of that seed, which
listed each disk every 5 s, showed otherwise: two disks still held the driver's own 144 MiB filler. `full-disk` deletes it without a
sync, so a later power loss brought it back for good. On one disk it was gone for 20 s and then there again. A few lines without
Nightjar reproduce that. The promise needs room for two copies, and the driver had taken that room without knowing.

`lose_power` now deletes a filler that returns. Syncing its removal would have worked too, but would also have saved whatever a server
had left unsynced. No size, limit, timing or seed changed. Seed 850004 then ran once more, beside two new ones.

The folders left behind are real all the same: 50 to 75 MB each here, until the job ends. An agent also measures its free disk
only when it joins a job. So a small disk that hosts several servers in turn can fill up.

A second reader found the changed test as strict, and this account only partly right. The returned filler explains the first stall. The
second also needed a machine that never had one, so Nightjar's own files had filled its 256 MiB; the manual asks for 2 GB. And the master
made the first stall longer: it restarted servers on full disks for 40 s, while a mended machine sat out its minute. With only such machines
left, it now picks the disk that failed longest ago (c56a1fc). The folders left behind remain, as a limit in the manual.

### Tests replaced since 9d4b81f

| Test | Verdict |
| --- | --- |
| The Python example under kills | As strict. It has the same rows, victims and loss limit, and now demands three kills and three replacements. Its kills fall within 5 ms of a commit, no longer at any moment; `hail.py` covers those. |
| The stranded shard's excuse | Unchanged, and narrowed by the new check that a ceiling is saved. That check trusts the master's saved in-sync set, as the excuse trusts its holders. |
| `SplitsAreReadNearlyInFileOrder` | The same measure and limit, moved into a helper. |
| `ASuccessorSharesAWorkingMachineUntilThatGetsBusy` | Stricter: it gained a master's restart. |
| The removal of the sync | Read only: it now removes the sync alone, where seeds used to fail by crashing. |

## On twelve machines

Unlike the runs above, this one had separate kernels, disks and clocks. It ran once, on e55442c, on twelve one-core virtual
machines: one for storage and the poller, three for etcd and masters, six for servers and two for workers. The job had
6 workers, 5 servers, 3 copies and `--gradients`. Its seed was 840001, and that of the drawn faults 840101. Power loss here kills a
machine's programs without closing their connections, and drops its unsynced writes.

**All five promises were kept**, and the model held each of 1,920,000 rows once. The records hold all 75 worker attempts, 67,668 steps, 6 masters,
2,268 answers to `status` and 244,005 cells read, 56,256 of them exactly at the bound. Five attempts were refused, and one step was found
half saved. In five stretches of 36 s without faults and in the job's last 12 s, the longest stall was 5.3 s.

Five minutes of drawn faults came first, one at a time: 5 power losses, 5 two-way and 5 one-way partitions, 7 pauses, 5 kills and an emptied
disk. Status shows that 18 of the 28 displaced a worker, a server or the master. Five hit only an etcd member and its agent, and five an idle machine.
Logs confirm nine of those ten; the pause of an idle machine left no trace. Then came these:

| Fault | What the records show |
| --- | --- |
| A server's disk rolled back by 8 s, and later emptied | Its server was replaced each time. Acknowledgements never paused for 1.5 s. |
| Power loss everywhere, for 3 s | Every process was replaced, and unsynced log files came back empty. No acknowledgement for 8.4 s. |
| The same with the masters down beforehand. Of shard 0's disks only one returned, rolled back by about 400 steps | For 45 s nothing was acknowledged, and status came to say `one disk alone may be out of date`. Training resumed 2 s after the other two returned. |
| A worker machine paused for 40 s, and meanwhile etcd and the master cut off for 12 s | Its tasks moved in 2.7 s. Training went on while status gave no answer. |
| The master, an etcd member, two servers and a worker machine split off for 18 s, and power lost on one of those servers | The majority trained again after 8 s. The three old workers were refused after healing, and the old master exited. |
| A server's machine destroyed, then an etcd member's | No acknowledgement for 1.8 s, and no such pause for the second. |

The load was light: about 110 steps a second, and a third of each core. The model was small, so recovery times say nothing about loading
a large one. The last three quarters of the rows were read in large steps after the faults had ended.

## After the last change

Both audits were repeated on c56a1fc, the last change to `src/`, apart from the authors of the system.

| Where | Seeds | Faults | Longest stall | Five promises |
| --- | --- | --: | --: | --- |
| `drive.py`: disks twice, all kinds twice | 850004, 860001-860003 | 648 | 4.9 s | Kept |
| `hail.py`, 35 jobs | 860100-860134 | 828 | 0.3 s | Kept |
| The 13 scenarios, small | | | 14.7 s | Kept in 12; `old-store` failed |
| Simulator | 10,000 from 880001 | | 16.6 s | Kept |
| Twelve machines | 840102 | 38 | 5.0 s | Kept |

In `old-store` the job rightly refused a store that had become empty. The test had swapped the store's folder while its own poller ran
`status`, and SQLite removes its log by name when it closes. On synthetic stores that emptied 33 of 1,954 swaps during a `status`, and none of 518
without one. The swaps now wait for the poller, and the manual warns users. Another reader found the test as strict; it then passed ten times of ten.

On the twelve machines, the record of the lone disk's rollback went with a machine that was destroyed later. Status shows the shard refusing that disk.

## Under saturation

Made apart from the authors of the system and of the checker, from 8c2c6fd on, on one machine at a load of 30 to 200. Every earlier audit had small steps and idle servers.
`drive.py --saturated` gives all servers two processors, 32 million weights, and eight workers that push 150,000 keys a step without a pause, through relays and over encrypted links.

The checker had one hole: if `dump` failed after a successful job, the run passed with "exactly once" not checked. That now fails.

### A batch in two entries

The first saturated run (seed 910002) **broke the second promise**: 5 of 7,506 steps were applied twice at one shard, and the job succeeded. My first guess was the
switch from a relay to a direct link. But each doubled step came from a task that is not the first of its group, and the three that I timed fell on a change of primary.
A batch's first step carries the sums of all, and a full log entry was sealed between its steps. When only that entry survived, the other members sent their steps again.
Small steps never fill an entry, so the simulator, Spin and the unsaturated run of the same faults (910001) all passed. With one barrier for a batch, seed 910002 passed. The fix is 79b4e0e.

### A parent that moved

In `week.py --web --seed 910005`, a rollback during a night was followed by the loss of two servers. Their successors refused to load the warm start's model, although
its parts were still there, and were retried as failing disks. **The job stood still for the 120 s that the audit waited.**
Since dc0039b a job keeps to its parent, and that seed passed. The driver has since changed how it draws faults.

### Each row of a logistic model

`count` takes no turns, so it cannot vouch for the logistic trainer. `tracers.py` gives each row four values of its own, under a rate so high that a row moves each of their weights by 0.05.
A lost row leaves 0 and a doubled one 0.1. It finds a missing night, an extra night and one file trained twice. I had forgotten that a closing sample moves weights by a fifth, which the first check reported as a fault.

### Runs with those faults mended

| Run | Commit | Seeds | Faults | Longest stall | Result |
| --- | --- | --- | --: | --: | --- |
| `drive.py --saturated`, with relays and without | 7da805d, 294ebed | 920001, 950001 | 98 | 18.0 s | Kept |
| `drive.py`, aimed at etcd, masters and links | 7da805d | 920002 | 145 | 10.5 s | Kept |
| `drive.py`, all kinds | 3afe903 | 940600 | 65 | 13.4 s | Kept |
| `week.py`: one large night, counts, and twice on nginx | 7da805d to 294ebed | 920003, 940300, 940200, 910005 | 178 | 9.4 s | Kept |
| `hail.py`, 20 jobs | 294ebed | From 950100 | | | Kept |
| Every scenario, small | 3afe903 | | | | Passed |
| Simulator | 7da805d, 3afe903 | 3,000 from 930001 with relays; 5,000 from 940000 | | 25.3 s | Kept |
| Simulator | 294ebed | 8,000 from 960001 | | Over 30 s | **Two failed** |

In seed 967579 two servers hang as the job starts, its only worker is set to hang too, and no task has stepped 30 s after the last fault. In 962710 a healthy server is replaced during an export, after its only peer was lost.

### Limits that were faults

Each was reproduced with default settings, on 8c2c6fd.

| The manual's limit | What happened |
| --- | --- |
| Lines above a header are passed over | Five good rows above a second file's header vanished, uncounted. |
| A column that empties within an archive is left to `worse` | That needs `--eval`. A night refused as plain text was published as gzip. So was one whose last file renamed a column. |
| The previous model is scored only with `--eval` | Without it, a night with two shuffled columns was published. |
| A promoted version lacks later nights | `promote` dropped a night without a word. |
| A job that does not start from `--out` replaces the model there | A forgotten `--init` replaced three nights with one, without a word. |
| A large night is compared in blocks | Two of five corrections of 20 labels were taken for the old file. |
| After `fork`, open the model anew | The child served a rolled-back version for good. |
| Rollback checks only sizes | It made a damaged version current. |

### Tests changed since 692b20d

| Test | Verdict |
| --- | --- |
| `one-shard-backs-up`, with twice the keys | As strict. A key takes half the bytes; the queue, the link and the wait are the same. |
| `hangs.watch` | Stricter: it takes every replacement from the report, and demands success. |
| The late agent | As strict: the same assertions, on slower input. |
| `assert_fails_with_no_model` | It allowed a `.inputs` file anywhere. Now only in `versions`, and no file without an ending either. |
| `Audit::Applied` | As strict. It judges each step of a batch by the stamp that was applied, where it trusted the header's clock. |
| `GiveTheSameBitsOnAnyProcessor` | As strict for weights and optimizer state; it no longer pins a snapshot's layout. Its hash is indeed that of 692b20d's library. |
| The merger | Distinct keys replace a loose bound on bytes, which is stricter. **The test of cut sums was lost**, and is back. |
| Two session tests without `ack` | Right for trainers, but **nothing checked any more that a custom worker's step asks for one**. A new test does, for redone and resent steps. |
| The pacer's deadline | The rule changed on purpose. The new test is exact, where the old was one-sided. |
| The recorder pulls while held | As strict: without the fence, `zombie-meets-fence` still fails. |
| The first night's diverged model | As strict. With the old options the model was within 2.4% of a constant in six runs, so the gate was right to pass it; with the new, 17 to 101% above. |
| `thread_sanitizer.supp` | Narrow: one function of Abseil, which returns a copy from its static table. |
| `is_alive`, `kill_with_its_files` | As strict; no limit changed. |
| `slow-disk`, slowed by the write | Easier: it no longer meets a write long enough to be a hang. `drive.py` still limits bytes, but does not check the cause. |

### Tests changed since 8c2c6fd

Read by someone who wrote none of them.

| Test | Verdict |
| --- | --- |
| `slow-disk` | **Was easier.** The limit on bytes is back as `throttled-disk`, which demands one replacement, as slow or as a failed disk, and a move off that machine. |
| The simulator's slowed agent | **Was easier:** even a delay of 30 ms excused every replacement on its machine. Now only the delay of 3 s does. |
| The simulator's `last_answer_` | As strict. A run stops at the first ended answer, and every answer is still audited. Three hangs in a row, and smaller limits, are stricter. |
| `election_test.cc` | **The bound of 100 reads a second during a job was lost**; only an idle crowd kept it. It is back, on simulated reads. |
| `progress_test.cc` | The rule changed for the fifth promise: a successor gets 15 s, not 20. A long step is cut off once more, and the counts are still exact. The pace tests moved, with their assertions. |
| `server_test.cc` | Split; every test and assertion is in the new files. |
| `full-disk` | As strict: it reserves the free space, and then still writes until that fails. |
| A repeat among 1,101 files | Stricter: exit code 2, and again on a rerun. |
| `age_versions`, `versions_test.cc` | A web server keeps one more version on purpose. The tests add a night and still list every file. The power cut now runs with `--keep 0`, which is stricter. |
| Table growth, expiry of `fm` and of rows | They follow the new limit and days. The tolerance is 250 weights where it was about 420, in a table with fewer in use. |
| `defaults_test.cc` | Exact figures of the new rule, and one more case. |
| Schema, values and formats | `5-`, `1,234,567` and `1/2/24 6:30` are now read on purpose; other bad values took their places. |
| The gate's "one hour" | Now refused by `hours`, so **no test of the command met `volume`**. One does again. |
| `input_order.py` | Stricter: a recalibrated yardstick, and no exemption. A late night may now calibrate up to 1.03, as a clean one may. |
| The rest of `tests/audit`, and the harness | As strict or stricter: all hung disks have the bound and the cause, a dump may hold no key twice, and a job that succeeded must have a model. |

### The limits, tried again

On 4a5eff8, through the command and Python, each of the eight faults above ended in the right result or a refusal by name, and the two first guides ran as written.
Of 30 kinds of ordinary series, the gate refused these:

| Series | Refused by | Now |
| --- | --- | --- |
| Logs with a date column, plain on one night and compressed on the next | `empty` | Passes. The sample of an archive had read passing columns as empty. |
| 24 numbered parts of one size, then 16 | `hours` | Passes, if a word comes before the number. |
| A week of history in one job, then single days | `volume` | Needs `--accept volume` once. |
| Hourly jobs, in the quietest hour and when ids turn over at midnight | `volume`, `unseen` | Needs `--accept`. |
| Five like experiments in one folder, then one with a tenth of the rows | `volume`, `no-signal` | Needs `promote`: three that agree are taken for a schedule. |
| Experiments with a clearly higher held-out loss | `worse` | Rightly. |
| 30,000 rows of one column, sorted by it and then by label | `constant` | Rightly, but the order should not have spoiled the model. |

### A trial that could not end

One of 14,500 simulator seeds **broke the fifth promise** (`--seed 10679 --weather storm` on 617683e). All three workers hung at staleness 0. One was replaced as a trial, and the
others were to follow once its successor saved a step, which it could not do without them. A successor that has waited 2.5 s on the servers now ends the trial too.

## After the speed changes

Made apart from the authors of the system, after sparse pushes came to be summed and logged by row number, input prefetched, exports sent in chunks and etcd watched.
**The first four promises held in every run. The fifth held on real processes, and failed in two of 200,000 simulator seeds, of which one is still open.**

No audited matrix of the recorder was sparse, so `drive.py --sparse` was added. It pushes wide rows of floats, and the checker recomputes every one.
Two builds were broken by hand, to see who notices:

| Broken | `--sparse` | Simulator |
| --- | --- | --- |
| The primary's sum loses each third push | 43,601 rows wrong | 4 of 300 seeds |
| A new term keeps row numbers that were never committed | Passed 25 kills of servers | 2 of 2,500 storms |

| Run | Commit | Seeds | Faults | Longest stall | Result |
| --- | --- | --- | --: | --: | --- |
| `drive.py --saturated`, with relays | 3a3036d, 8234418, e8c0ace | 1110001, 1120002, 1150001 | 167 | 9.4 s | Kept |
| The same without | 3a3036d | 1110002 | 61 | 9.6 s | Kept |
| With `--sparse`; the second with relays | 3a3036d, 8234418, e8c0ace | 1110011, 1120001, 1150002 | 197 | 9.8 s | Kept |
| `week.py`: on nginx, counts, plain, counts on nginx, one large night | 3a3036d, 8234418 | 1110003-1110005, 1120004, 1130400 | 158 | 7.2 s | Kept |
| `week.py` on nginx, twice more | 8234418, e8c0ace | 1120003, 1150003 | | | **Ended early**, see below |
| Those two, with the driver mended | afc4be0 | The same | | 4.1 s | Kept |
| `hail.py`, 20 jobs | 8234418 | From 1130700 | | 0.4 s | Kept |
| 33 scenarios, small | 8234418 | | | | 32 passed. `one-shard-backs-up` never filled its queue; it passes on e8c0ace. |
| Simulator: every weather, half with relays | 3a3036d | 50,000 from 1300000 | | Over 30 s | **One failed** |
| The same | 8234418 | 100,000 from 1400000 | | Over 30 s | **Three failed** |
| The same | e8c0ace | 50,000 from 1600000 | | 29.8 s | **Two failed** |

| `simulate --seed` | What happens | State |
| --- | --- | --- |
| `1301365 --weather storm` | **No step for 30 s.** Agents whose first read of the store failed waited 15 s to ask again. | Fixed in 8234418 |
| `1407574 --weather storm` | **No step for 30 s.** A hung worker's 15 s begin only after [four other waits](liveness-by-progress.md). | Open |
| `1402618 --weather storm` | A restarted server cannot hear the master, and its healthy peer is replaced for losing contact with it. | Open; it costs only time |
| `1620733`; `1448552` and `1648410` with `--weather master --relay-group 3` | A server that no fault has touched is moved as slow. | Open; it costs only time |

Both weeks that ended early had meant to roll back during a night, and found that night published instead. The driver kills a rollback ever later until one takes effect,
which takes seconds, and so short a night can finish first. No rollback had reported success. The machines are now paused meanwhile; the kills and assertions are the same.
Nobody else has read that change.

### On thirteen machines

On 8234418, with relays and encryption: one machine for nginx and the poller, three for etcd and masters, six of one core for servers, and three of three cores for workers.
Each job had 8 workers, 4 servers and 3 copies. In the second the servers' cores were 69 to 83% busy before the faults, so they were loaded but not quite saturated.

| Job | Faults | Replaced | Longest stall after the last fault | Result |
| --- | --: | --: | --: | --- |
| The recorder, sparse rows: 6,010 steps, 4 found half saved | 11 | 30 | 3.2 s | All five kept |
| The recorder, 32 million weights: 13,074 steps, 8 found half saved | 13 | 39 | 5.1 s | All five kept |
| `count`: 16 million rows, 64 million keys | 10 | 21 | 6.3 s | Each row once; status and progress kept |
| `lr` on tracers: 8 million rows, 64 million weights | 4 | 9 | Ended before the faults did | Each row once; status kept |

Each of the first three met power loss on single machines and on all servers and workers at once, a pause, a partition, an emptied disk, a slow disk and a slow link.
The first two also lost the master and all of etcd, and met one-way partitions. In the third an etcd member was destroyed, and the workers were cut off from their input.

### Tests changed since 4a5eff8

Read up to e8c0ace by someone who wrote none of them. Those not listed only gained cases, or follow a changed signature.

| Test | Verdict |
| --- | --- |
| `QueuedWindowsEndUpTheSame` | As strict. The queue holds four times the sums and a window has four times the rows, so it still fills every 13 windows. |
| The warm start's parent | Stricter. A parent that is gone is still refused, under the message that the code now gives, and one that is kept must load. |
| The count of etcd's watchers | As strict: still exact, and each of three agents now has two watches. |
| `cycle-drift-warm` | A new case, and the others keep their 0.2%. **Its own bound of 0.5% is easier**: it measures 0.372%, so passing does not mean that the target is met. |
| `one-shard-backs-up`, with twice the keys again | The same assertions and limits. Its pushes are now too large to be summed, so nothing overloads a queue of sums. |
| `Audit::Applied` | As strict. It passes over entries that hold only sums; a sum that loses a push still fails the model's check. |
| The simulator's slowed agent, `throttled-disk`, the election's rate of reads | Stricter, as described above. |
| `framing_test.cc` | As strict: every other frame takes the new way, and all are still compared. |
| The table fuzzer | **Easier**: 200 fixed inputs where it had 300. |

### Not covered

- The changes to key coding and sorted archives after e8c0ace met only the two weeks on afc4be0.
- The real machines had no old disk, no hung process, no rollback and no warm start. One machine had all four.
- Not repeated: the scenarios at 800 workers, guided fuzzing, S3, jobs of 0.1.0, and the manual's commands.

## The commands for each promise

Each checks all five promises, and is listed under the one that it presses hardest. Those marked † need root.

```sh
# 1. Acknowledged updates survive
tests/audit/drive.py --faults disks    # †
tests/audit/scenarios.py all-copies-gone
tests/audit/scenarios.py lone-old-disk    # †

# 2. Each update is applied exactly once
tests/audit/drive.py --gradients --faults processes
tests/audit/scenarios.py zombie-worker
tests/audit/scenarios.py zombie-meets-fence    # †

# 3. Pulls are never staler than the bound
tests/audit/drive.py --faults links    # †
tests/audit/scenarios.py zombie-primary

# 4. Status never goes backward
tests/audit/drive.py --faults processes machines
tests/audit/scenarios.py zombie-master
tests/audit/scenarios.py old-store

# 5. Progress resumes within 30 seconds
tests/audit/hail.py --jobs 10
tests/audit/scenarios.py machine-lost-in-outage
tests/audit/scenarios.py report-storm --full
tests/audit/scenarios.py clock-stall --full    # †
```

| Program | Does |
| --- | --- |
| `everything.py FOLDER --seed N` | Runs the audits, with one line for each. Needs root. |
| `drive.py`, `hail.py` | Rounds of overlapping faults; kills and pauses in short jobs. |
| `week.py` | Faults under `train`, whose nights are also interrupted, refused and rolled back. |
| `endings.py` | Faults between a click job's last row and its publication. |
| `scenarios.py`, `overload.py` | One named failure, or processes that cannot keep up. |
| `without_safeguards.py` | Shows that the checks can fail. |

## Auditing real machines

Inject faults while this runs. Paths must be the same everywhere, and workers need NumPy and the `nightjar` package.

```sh
tests/audit/workload.py job --workers 32 --servers 6 --steps 3000
nightjar agent --store $STORE --state state -- tests/audit/recorder.py records    # On each machine.
tests/audit/poller.py records --store $STORE &
nightjar run job/job.toml --data job/input --store $STORE --out model
nightjar dump model > dump
tests/audit/checker.py all-records/ --dump dump --calm-from $UNIX_TIME_OF_LAST_FAULT
```

For the built-in trainer, use `tracers.py write logs 0 1` and `tracers.py check model 0 1`.
A lost record can hide a violation, but cannot cause one. The checker samples reads, and sees neither AdaGrad's squares nor reads of sparse matrices.

## After the new control plane

Made apart from the authors of the system, after candidates, the paced channel, spread replicas, dropped backups, tallies, `replay` and priorities had come, and relays had gone.
**No run on real processes broke a promise.** Of 9,000 simulator seeds on the last commit audited, 2ffd6b5, one left a job that did not end, which is still open.

What was added to the audit:

| Fault or check | Presses |
| --- | --- |
| `--faults candidates`: one to three killed, paused (also only their agents), or cut off from etcd, the others or each other | Promises 4 and 5 without a master |
| `lost_delegates.py`: all three go for good, four times, while an agent restarts that remembers only them | The same |
| `--faults lags`: a backup is slow or stopped for up to 2 s, and then the primary's machine returns with its own, an old or an empty disk. The other backup may stay away for 12 s | Promise 1, when a backup has been dropped. The master's log showed such drops |
| `--spread`: 19 agents, 9 servers | All five |
| `week.py`: Parquet nights, `--no-publish`, `replay`, and suspension by an urgent job that is itself counted | Each row once, and atomic publishing |
| A night that was trained under faults is repeated from a copy | The tallies: one row more or less would make it an overlap |

### Runs

One shared 32-core machine, at a load of 35 to 113. No stall came near 30 s, so none had to be blamed on that load.

| Run | Commit | Seeds | Faults | Longest stall |
| --- | --- | --- | --: | --: |
| `drive.py`: candidates, lags, saturated, spread | 177bb37 | 2010001, 2010002, 2010004, 2010005 | 185 | 9.6 s |
| `lost_delegates.py` | 177bb37 | 2010006 | 4 | 11.6 s |
| `week.py` on Parquet: `lr`, and counts on nginx | 177bb37 | 2010003, 2010007 | 73 | 3.9 s |
| `hail.py`, 10 jobs | 177bb37 | From 2010100 | 414 | 0.4 s |
| `drive.py`: every fault on a ring; saturated and sparse | 32f0549 | 2020001, 2020002 | 144 | 5.9 s |
| Lags with dropping and forwarding, one of them saturated | e8fd290, 84642ec | 2030001, 2030002, 2040003 | 105 | 3.8 s |
| `week.py` with suspension: counts, `lr` on nginx, copies | 84642ec | 2040001, 2040002, 2040004 | 137 | 8.4 s |
| `drive.py`: saturated; spread; lags with candidates | **2ffd6b5** | 2050001 to 2050003 | 120 | 6.3 s |
| `week.py` on Parquet: `lr` on nginx, and counts | **2ffd6b5** | 2050004, 2050005 | 110 | 5.6 s |
| `lost_delegates.py`; `hail.py`, 6 jobs | **2ffd6b5** | 2050006; from 2050100 | 178 | 7.6 s |

On 84642ec, 33 of the 34 scenarios passed; `long-steps` failed, as told below. By hand: `replay` was ended by three signals at three points and repeated, locally and on agents, and always gave the exact counts.
It published nothing when a rollback or another night overtook it. Two jobs that 0.2.0 had left on etcd, one killed and one cancelled, ended exact on new agents.

| Simulator | Commit | Seeds | Failed |
| --- | --- | --- | --- |
| Every weather | 177bb37, 32f0549 | 4,000 from 2000000; 12,000 from 2020000 | 2001113: no step for 30 s |
| `--spread` | 177bb37, 32f0549, e8fd290 | 4,000 from 2010000; 5,000 from 2040000; 12,000 from 2060000 | 2040204: no step for 30 s. Ten replaced a healthy process |
| `--steps 400`, each weather; `--trial lost-delegates` | 84642ec | 5 × 300 from 2100000; 30 from 2110000 | None |
| Every weather; `--spread` | **2ffd6b5** | 5,000 from 2200000; 4,000 from 2300000 | **2200505**: the job does not end |

Of the twelve earlier seeds, 2001113 and 2012264 passed on 32f0549, and the others on 2ffd6b5; a seed replays exactly only at its own commit. 2040204 was the simulator's fault: a slow link kept its backlog slow after it had healed. Others came from a first placement that doubled servers up, and from reports that were only queued.

### On twenty machines

On d44aa58, for 6 core-hours: nginx and the poller, three machines for etcd and candidates, twelve of one core for servers, and four of four cores for workers.
The workers alone kept the servers' cores only 21 to 45% busy, so spinning processes took the rest, until a machine lost power.

| Job | Faults | Longest stall after the last | Result |
| --- | --: | --: | --- |
| The recorder, spread, 32 million weights: 23,502 steps, 10 found half saved, 31 replacements | 10 | 3.5 s | All five kept |
| `count` from Parquet, ring: 16 million rows | 5 | 5.8 s | Each row once; status and progress kept |

Both met power loss on workers and on every machine of the cluster at once, a partition, and the loss or pause of all three candidates with etcd.
The first also had a paused and a slow backup, each followed by the loss of its primary, which came back with an old or an empty disk.

### Tests changed since 71d9c1c

Read up to 2ffd6b5. Those not listed gained cases, followed a rename, or went with relays, watches and the extrapolation of drift.

| Test | Verdict |
| --- | --- |
| `long-steps` (9 s to 7 s), `ANewMasterStillGivesASuccessorMoreTime` (14 s to 7 s) | **Weakened, and hid a fault:** a healthy custom worker was replaced three times, for a stall of 29.5 s. Both are back, and the rule is mended. The second now holds only for custom workers. |
| `test_versions.py` with 30-row files | **Weakened, and hid a fault:** a copy of a file of 2 or 10 rows was trained twice. Mended, and two rows are back. `test_repeated_rows.py` also passed with its old 20. |
| A corrected file | **Easier.** The refusal names only the untouched file, where it named the changed one. It still exits 2. Open. |
| `level=latest` for viral values | Needlessly easier. The default passes, and is back. For drift the rule changed on purpose. |
| The fake cluster's jitter | Lost. It is back, and every test passes with it. |
| The master that nobody can reach | It came to test only a successor. The first candidate is back, as a test of its own. |
| `input_order.py` | Drift's tolerance is 0.8% where it was 0.2%: the stated price of calibrating to the night. `drift-latest` keeps the old bound, and calibration is stricter. |
| `progress_test.cc`, one more move | As strict: the counts are exact, by cause. A long step now also costs its neighbour a restart. |
| `--accept slices`, Parquet's overlap, the 403 for listings | As strict. The first isolates the older checks, and the others follow new checks that are right. |
| File order in `test_awkward_inputs.py` | As strict for units and weights, which is what it claims. |
| `test_schema.py` and the survey's types | Names no longer decide. The old batch ids still give a calibration within 7%. |
| `test_etcd_tls.py`, `test_job_key.py`, `test_secret.py`, `formats_test.cc` | As strict or stricter. A job's key now opens nothing at the master. |
| `test_released.py`, 0.1 for `fm` | A new case; the others keep theirs, and unchanged models must still agree to 2e-6. |
| The closing sample's cost for 24 archives (1.6 to 2.1 passes); a step's keys (exact to a bound) | Easier, after changes of design. Neither guards an answer. |
| The public samples | Now a benchmark, which CI does not run. |
| `tracers.py` | Easier, by my own change: every night now has a closing sample, so a row that is trained only at its weight passes in any night. |

### What it left open

- **`simulate --seed 2200505`:** of two servers, the one that leads both shards hangs as the export begins. It is not replaced in 70 s, and status explains nothing. The cause was not found.
- The unit test that an idle agent writes nothing to the store went with the agents' records, and I found no successor.
- Not covered: 3d468f8, which changed how the bias is set and what servers reply; TLS and passwords on etcd under faults; S3; thinned pushes; exports in several parts; more than 22 agents on real processes; the scenarios at 800 workers; fuzzing; and the manual's commands.
- The new faults were not run against builds with a safeguard removed.

## Before 0.3.0

Made apart from the authors of the system, after the level sample, standby connections, merged keys, the ladder of hang limits and new parsers had come.
**No run broke one of the five promises. The level was wrong for weighted rows. That is mended for one epoch, and was left open for several.**

### Seeing the level from outside

A client sees neither the sample nor the shift. So `endings.py` warm-starts at a learning rate that moves no weight, on a night that fits the sample whole and on which those weights are worse than a constant.
Nothing is then undone, and only one bias predicts the night's clicks, whatever the faults. The ending takes under 0.1 s, which polling `status` missed, so the master's log sets off the blow.

| Build | Calibration on the night | The report's calibration over the model's |
| --- | --: | --: |
| 37efe86, 20 jobs, each struck before publication | 0.99996 to 1.00005 | Within 1e-5 of 1 |
| Broken: about three steps' samples are kept twice | **0.99955**, caught | |
| Broken: scorers get no shift | 0.99998 | **1.007**, caught |

### Runs

On 37efe86, on 8 cores of a machine at a load of 30 to 80. Links were encrypted, except in the hail, the lags and the scenarios without namespaces. A saturated run gives all servers two cores.

| Run | Seed | Faults | Longest stall |
| --- | --: | --: | --: |
| `drive.py --saturated --guarded`: 32 million weights, every kind of fault | 3100001 | 66 | 7.6 s |
| `--saturated --sparse`, with repeated keys | 3100002 | 47 | 6.6 s |
| `--spread`; and with lagging backups | 3100003, 3100004 | 81 | 11.3 s |
| `lost_delegates.py` | 3100005 | 4 | 10.4 s |
| `week.py --web --guarded`: publishing, rollback, promotion, repeats and replay | 3100006 | 51 | 4.9 s |
| `week.py --thinned --web`: 168 million weights in 8 parts | 3100007 | 14 | 7.0 s |
| `week.py --model count --parquet` | 3100008 | 30 | 4.4 s |
| `endings.py --guarded`, 20 jobs | From 3100100 | 91 | |
| `hail.py`, 8 jobs | From 3100200 | 299 | 0.2 s |
| The 29 scenarios of `scenarios.py`, small | | | |

The simulator passed 75,000 seeds there (3200000 to 3259999, and 3265000 to 3279999), a third of them with `--spread`. The slowest recovery took 23.7 s. The target was 100,000.
Earlier, on 5948306, 4 of 5,000 seeds replaced a healthy worker behind a slow link. On 95f656c none of 8,000 did, those four included. [Fuzzing](fuzzing.md#before-030) found nothing.

### On the last commit

a010605 then changed how the level sample is scored, and added reads of AdaGrad's squares. These were repeated on it, on 6 cores, and all passed:

| Run | Seed | Faults | Longest stall |
| --- | --: | --: | --: |
| `drive.py --saturated --guarded --rounds 22` | 3400001 | 50 | 6.1 s |
| `week.py --web --guarded` | 3400006 | 38 | 8.7 s |
| `week.py --thinned --web` | 3400007 | 7 | 8.4 s |
| `endings.py --guarded`, 14 jobs: calibration 0.99994 to 1.00002 | From 3400100 | 60 | |
| The simulator, 10,000 seeds, half with `--spread` | From 3500000 | | 19.7 s |

So did the manuals' commands, the releases' models, and their jobs on a local cluster. The fuzzers were not repeated, so they have not met the new kind of read.

### On sixteen machines

On 4dff86c, before that change: nginx and the poller, three machines for etcd and candidates, eight of one core for servers, and four of two cores for workers. The busiest servers used 74 to 100% of their cores.

| Job | Faults | Result |
| --- | --- | --- |
| The recorder, 32 million weights: 19,487 steps, 9 found half saved, 18 replacements | Pauses of 8 and 40 s, a one-way partition, a slow disk, a slow link, an empty and an old disk. Power loss on a server, on etcd with all masters, and on all servers and workers | All five kept; 2.1 s of stall after the last fault |
| Thinned `lr`, 168 million weights in 8 parts | Power loss on a worker's machine, a server's (no server was replaced for it), and etcd with all masters | Each row once |

The models were checked where they lay, and the records once more afterwards.

### The level of weighted rows

Of 22 shapes of input, those without row weights were within 2.1%. Predicted over true clicks on fresh rows, one run each, all published unless marked:

| Night | 0.2.0 | First found | A first fix | 37efe86 | a010605 |
| --- | --: | --: | --: | --: | --: |
| Three columns; 10% of unclicked rows kept, with `--weight` | 1.005 | **1.054** | 0.990 | 1.002 | 0.998 |
| The same, 2% kept | 0.991 | **1.154** | 0.990 | 0.990 | 0.993 |
| Twelve columns of rare ids; 10% kept | 0.995 | | **1.060** | 0.994 | 1.028 |
| The same, 2% kept | 1.031, refused | | **1.338** | 1.032, refused | 1.054, refused |
| The same ids, `--trials` with a Pareto tail | 1.040 | | **0.725** | **0.742** | 0.974 |

The first two fixes mended the cases at hand, and the next shape broke them. [Leaving each row out](level.md#the-sample-has-been-trained-on) held: 21 shapes with new seeds scored 0.969 to 1.020.
Weights with a Pareto tail of index 1.1 scored 0.94, 1.00 and 1.05, where 0.2.0 had 0.69, 0.96 and 0.55.

### Against the releases

| Tried | Commit | Result |
| --- | --- | --- |
| Models of 0.1.0 and 0.2.0: `lr`, `mf`, `count`, and 0.2.0's `fm` | 37efe86 | The same dump and predictions, digit for digit. |
| Their jobs, interrupted in training or in the export, and killed on agents with etcd | 37efe86 | All resumed, with each row once. One of 0.1.0 gets no shift, as it counted no labels: 1.20 to 1.38 on a daily cycle. The changelog now says so. |
| The README's, the nightly guide's and the Python workers' commands, of both releases and of today | 37efe86 | As written. |
| Both releases' C++ workers, and the options of every command of 0.2.0 | bafd0bf | They build and count right. `Rows::stage` lacked an upgrade step; only `--relay-group` is gone. |
| Counts from 30 random CSV and Criteo files, with quotes, padding and damage | bafd0bf | Equal to 0.2.0's. |
| Counts from 24 layouts of Parquet, local and by HTTP, and 35 of Apache's sample files | 0f912cc | Equal to 0.2.0's, or refused by both. |
| Hot values that change in mid-night, each with one label | bafd0bf | All 2.6 million weights have their label's sign, and no other weight moved. |

Since ac77b71 the calls to etcd, S3, OpenSSL and Kubernetes rest on nothing new. A large file is now flushed with `sync_file_range`, whose page promises no durability, but `fsync` still follows and either's error fails the write.

### Tests changed since ac77b71

Read up to a010605. Those not listed gained cases, followed a signature, or went with the closing sample or a change that was taken back.

| Test | Verdict |
| --- | --- |
| `AfterALossAServerGoesToAMachineThatWasHeardSince` | **Easier.** It now makes the one living machine report. As it stood, it fails on 5948306: the successor goes to a dead machine, and takes 4.8 s against 2.5. That costs only time. |
| `test_the_hours_of_a_first_night_leave_the_level_to_the_bias` | **Replaced by an easier one,** of the first bias alone. It was new, and its claim did not hold: a row without an hour scores 1.06 to 1.36 times the click rate. |
| Grouped rows end on 12 values, not 18 | Easier, since no closing sample ends them. |
| Three tests of `BiasShift`'s guess, one of which had gone from 0.01 to 0.03 | Gone with the guess. The tests of whole jobs keep their bounds. |
| The trials' load targets | Easier beyond 64 servers, as their comment had said. `verdicts` is stricter. |
| `BlamesTheOrder...` | Gone with its rule. A model that is far from its sample is still refused. |
| `DemandAnEndOrAReason` | As strict as `DemandSuccess`: the export gets 60 s from the last task's end. The whole wait can now be 180 s, not 120. |
| Thousands of columns; `tracers.py`; a corrected file; two dozen archives | Stricter. The corrected file is named again, as in 0.2.0. |
| `GivesALargeStepTimeToArrive`; short pieces of a row group; the ratings' header | As strict: the same bytes, the same pieces, and a refusal in place of a guess. |
| The gate's ruined first night | As strict. The assertion is the same, and heavy rows make its premise certain. |
| The pinned hash of a row | A new constant, which no release has stored. |

## After the columns' averages

Made apart from the authors of the system, after changes to the master's verdicts, placement, the pace of catching up, replicas that start over, the level sample, the columns' averages and the gate.
**No run broke a promise, and no fault was found in the product.** Everything ran on 656e4a9, except where 619b995 is named.

### Seeing the averages from outside

`endings.py` now holds out rows with empty and new values, and every second job has two epochs. Scoring the night with one column replaced by a new value gives that column's weights, and from them the averages can be worked out again.
They were measured before the bias was shifted, and no client sees the shift, so one shift must fit all four columns.

| Case | Result |
| --- | --- |
| 50 jobs, 49 of them struck between the last row and publication | Averages within 7e-7; calibration 0.99991 to 1.00002 |
| One step's rows left out of the night and another's doubled, ten ways | Off by 7e-4 to 4e-3, all caught |
| A build whose scorers ignore the averages | The report's calibration is 0.93 of the model's, caught |

Two earlier versions of this check failed, and both were wrong. The first compared with the same job without faults, but such jobs differ by 0.007 among themselves, as the running bias depends on the order of steps.
The second searched for the shift too coarsely. Of its 34 jobs one missed its limit, at 5.7e-5; with the finer search that model is within 3e-7, and the limit went from 5e-5 to 1e-5.

### Runs

On 10 cores of a machine at a load of 18 to 135. Links were encrypted, except in the three scenarios of `overload.py` that use a local cluster.

| Run | Seed | Faults | Longest stall |
| --- | --: | --: | --: |
| `drive.py --saturated --guarded`: all 38 kinds of fault, 32 steps found half saved | 4100001 | 78 | 12.2 s |
| `--saturated --sparse` | 4100002 | 22 | 6.8 s |
| `--spread`, with lagging backups and cut links | 4100003 | 31 | 0.7 s |
| `week.py --web --guarded`: publishing, rollback, promotion, repeats and replay | 4100006 | 54 | 9.9 s |
| `week.py --model count --parquet` | 4100008 | 36 | 5.3 s |
| `week.py --parquet --web --guarded --one-night`, on **619b995** | 4100009 | 19 | 2.8 s |
| `endings.py --guarded`, 50 jobs | From 4100300 and 4100400 | 229 | |
| The six scenarios of `overload.py`. Behind a slow link, a joiner took 25 and 61 s to catch up | | | 16.1 s |
| The simulator: 4,000 seeds, 1,500 with `--costs` and 1,500 with `--spread` | From 4300000 | | 26.1 s |

### On sixteen one-core machines

For 1.7 core-hours: nginx and the poller, three machines for etcd and candidates, six for workers, and six for servers, where a spinning process took what was left of the core.

| Job | Faults | Result |
| --- | --- | --- |
| The recorder, 5 million weights: 12,015 steps, 8 found half saved | Pauses of 8 and 40 s, a one-way partition, a slow disk, a slow link and an empty disk. Power loss on a server, on etcd with all masters, and on all servers and workers. In the export, 378 masters in a row were killed, by a script that was meant to kill one | All five kept; 5.5 s of stall after the power came back |
| `lr` on nginx: two nights, a rollback, the second night again, and a repeat | Five power losses and three pauses among the servers. The master was killed in each of the three exports | Each row once in every version. The report's scores were the model's, and the repeat changed nothing. Status was not recorded |

### Against 0.2.0, and the level

| Tried | Result |
| --- | --- |
| Nine models of 0.2.0: `lr`, `fm`, `mf`, `count`, several matrices, weights and lists. The CSV ones also scored respelt durations, flags and whole numbers, placeholders, and empty and new values | The same predictions, digit for digit. Seven were also dumped, alike |
| Three jobs that 0.2.0 began and this build ended, with the master, a server or a worker killed in the ending | All 400,000 rows counted; calibration 0.996 on fresh rows |
| Twelve columns of rare ids with 10% of unclicked rows kept: by default, `--epochs 3`, `--l2 5`, and `fm` with three epochs | 1.014, 1.019, 1.010 and 1.019 on fresh rows |

Six fuzzers ran for 90 s each under ASan, on new inputs but without libFuzzer's guidance, and found nothing: `values` 2,260,000 runs, `parquet` 4,420,000, `model` 165,000, `text` 39,000, `table` 3,140 and `frames` 880.

### Tests changed since 452bed7

Read up to 619b995. Those not listed gained cases, or followed a signature or a compiler's warning.

| Test | Verdict |
| --- | --- |
| `test_rebalance.py` (b3999b4) | As strict. The input is slowed earlier, and the three moves and exact counts are still demanded. |
| The simulator's workload (d740f6b) | **Easier on turns,** and changed after two seeds ran out of time: a task holds its turn for 40% of a step, not all of it. It hid nothing that we could find: with the old workload, the 7,000 seeds above and 400 of `--steps 400` also pass. The simulator's audit and limits did not change. The change has since been taken back. |
| `AfterALossAServerGoesToAMachineThatWasHeardSince` | Back as it was first written. The easier form stays as a test of its own. |
| `test_the_hours_of_a_first_night_leave_the_level_to_the_bias` | Back, and stricter: 10% where it had 20%. |
| `test_factors_that_have_learnt_their_rows_by_heart...` | New, and changed twice. It keeps its 5%, and fails at 1.29 without the factors' correction. But going from four epochs to three made it **easier**, and nothing now tests four. |
| Heavy trials with rare ids | Stricter: the same 6%, now also with damaged lines, three epochs and L2. |
| `level_sample_test.cc`, `leave_one_out_test.cc` | Stricter: several epochs under the same bounds. |
| `plain_predict.py`, the reference replay | They follow the averages, as model-format.md states them. |

## After the rule for overtaken reports

A short repeat on 5a5b97a, apart from the authors, on 4 cores of a busy machine. Links were encrypted, and etcd had TLS. **No run broke a promise.**
The faults were killed agents and masters, lost candidates, and partitions both ways and one way, also around the master.

| Run | Seed | Faults | Result | Longest stall |
| --- | --: | --: | --- | --: |
| `drive.py --saturated --guarded --rounds 14` | 5200001 | 25 | All five kept: 5,433 steps, 4 masters | 3.4 s |
| `drive.py --guarded --rounds 21 --hold 5` | 5200002 | 54 | All five kept: 5,946 steps, 10 masters | 1.7 s |
| `week.py --guarded --one-night` | 5200003 | 8 | Each row once | 0.7 s |

Nothing shows that a report was overtaken in these runs, so the rule itself (10390b3) rests on its unit test and five seeds of the simulator.
A reading found no way for it to shut out a living agent. It compares times only within one incarnation, which is drawn at random and has one steady clock, and every later report is judged afresh.
It does not cover a late report from an agent's *earlier* incarnation. As before, that takes the connection, and may have healthy processes replaced. This was not reproduced.

5a5b97a also replaced the test of three epochs over heavy trials, after one failure. The scores are shares of the night's click rate.

| Night | Bound | 5a5b97a | 452bed7, before the level's fix |
| --- | --: | --- | --- |
| Old: one row has 7% of the trials | 6% | 0.899 to 1.023; 1 of 56 fails | 0.83 to 0.87; all 8 fail |
| New: at most 1,000 trials in a row | 3% | 1.008 to 1.015; none of 32 fails | 0.92 to 0.94; all 8 fail |

The new test has a tighter bound and still catches the old fault, but its night is **easier**. The old one was unsteady, yet its failure was real: the input is fixed, so the spread is the trainer's.
It asked for more than input.md, which allows such nights 5 to 20%. That night has since come back as a test, with the bound of 20%.

## After the shorter yield

A short repeat on 8c0b2f0, apart from the authors, on 4 cores of a busy machine. Machines were apart, so links were encrypted, and `drive.py` ran with `--guarded`. **No run broke a promise.**

| Run | Seed | Faults | Result | Longest stall |
| --- | --: | --: | --- | --: |
| `drive.py --saturated --rounds 8 --hold 5 --faults machines links` | 6300001 | 17 | All five kept: 2,082 steps, 3 masters | 3.2 s |
| `drive.py --saturated --rounds 5 --hold 4 --faults kill-server kill-master kill-task` | 6300003 | 9 | All five kept: 2,169 steps, 3 masters | 1.0 s |
| `drive.py --rounds 10 --hold 5 --faults processes machines links` | 6300002 | 21 | All five kept: 5,121 steps, 3 masters | 1.5 s |
| `overload.py slow-joiner-count`, once | | 1 | In sync after 17.7 s | 5.8 s |
| The simulator: 1,000 seeds, and 500 with `--costs` | From 6400000 and 6410000 | | None failed | 13.2 s |

The unit test that 8c0b2f0 changed is as strict as before. It still demands no answer 1 s before the limit and an answer 1 s after it: at 11 and 13 s, where it had 14 and 16.
The commit left `overload.py` alone, with its load and its limit of 30 s.

No stall on real processes came near 12 s, so these runs do not show that the fix ends the stalls of 30 s. No test forces [two yields in a row](catch-up.md#two-yields-in-a-row), and nothing rules out a third. Disk faults ran only in the simulator.

## After the last fixes of 0.3.0

The testers were models, and wrote the checker without the authors. Machines were namespaces on one busy host. Each record was checked for lost and doubled updates, stale reads, falling status and stalls of 30 s.

| Commit | Run | Result |
| --- | --- | --- |
| 3aead47 | 123 jobs, 1,120 faults, 69,379 acknowledgements, 226,840 reads | Two suspended jobs [waited for a twin](bugs/twin-blocks-recovery-from-damage.md). Nothing else broke. |
| 1592eee | New seeds: 61 jobs, 593 faults, 53,028 acknowledgements, 145,474 reads, 40 pushes of replaced workers, 140 cuts that dropped unsynced pages. One of the seven clusters had unpaced workers and large steps. | All five promises were kept. |
| 1592eee | `simulate --seed 6000000 --seeds 100000 --steps 200` | Two seeds failed, and neither lost or doubled a step. |

One of those [stalled](bugs/server-returns-beside-its-peer.md), and is fixed. In the other, 6075669, the master's links carried 3,000 bytes a second, and it replaced a healthy worker whose reports were 4 s late. That cost a restart, and was left.
The checker's jobs were custom workers' on clusters, and etcd's disk lost no pages.

## The deep model, and the core's new boundary

Made apart from the authors, on 3 cores of a machine at a load of 40 to 250, with a build at `-O1`. **No run broke a promise.**

### Seeing a network from outside

The servers update a network by Adam, which forgets a gradient's size, and an export leaves out Adam's state. So neither a count nor the loss shows a doubled step. `deep.py` has four ways around that.

| Check | How | A build with a planted fault |
| --- | --- | --- |
| `bits`, `warm` | One worker, staleness 0 and steps of one row always compute the same. Servers, disks and masters are struck, and the model must have a calm job's bits. | Caught: a snapshot that restores the schedule one row off, and one that loses one momentum of each row. |
| `replicas` | Three workers. The export is made to fail, and the job is resumed from each server's disk alone. Each replica has run Adam itself, so equal weights mean equal state, up to the last window. | Caught: the lost momentum. |
| `redone` | The worker dies with a step saved at only some shards. All rows have one label, so each step moves a weight by Adam's rate, and the network counts steps. | Caught, 0.97 steps off: a redone step without its network. A step doubled after a snapshot was caught in one run of two; this check sees only the replicas that export. |
| `crowd` | Two or four workers, and each id in one row only. The ids with a row must be the input's, and none may have more than one row's gradient. | Caught: a redone step's embeddings doubled. |

We guessed wrong three times.

- Killing a lone worker hardly ever leaves half a step, as it mostly waits for a write. A build that counted redone steps showed none in our first `redone` jobs. `halve_step` runs the worker and a primary by turns, and then halved six steps of six.
- The first jobs with redone steps were 1.7 and 4.5 steps off. A redone step reads the embeddings that its first half changed, as promises.md allows, and Adam gives even a faint new gradient whole steps. With L2 holding the embeddings at zero, the largest difference in the second case fell to 0.03.
- Not every row gives its ids a whole gradient. Gradients fade at the end. And by its code, a worker holds back any value that all its rows have had since its attempt began, so a replaced worker whose first step has one row gives that row's embeddings only a trace.

### Runs

| Run | Commit | Seeds | Jobs | Faults | Result | Longest stall |
| --- | --- | --- | --: | --: | --- | --: |
| `deep.py bits` | c907416, 66edcb1 | 7200001, 7200011 to 13 | 4 | 41 | The same bits | 5.1 s |
| `warm` | 66edcb1 | 7200041 | 1 | 6 | The same bits | 2.1 s |
| `replicas` | 66edcb1 | 7200031 to 33 | 3 | 26 | Three equal exports each | 2.9 s |
| `redone` | 66edcb1 | 7200002, 7200005 | 2 | 36 | Within 0.001 steps | 2.0 s |
| `crowd` | 66edcb1 | 7200003, 4 and 6 | 3 | 39 | All 896,000 ids, none twice | 3.6 s |
| `loss` | 66edcb1 | 7200021 to 25 | 5 | 32 | See below | 4.2 s |
| `drive.py`: `--gradients --guarded`, `--saturated --sparse`, `--sparse`; and one job to forge | c907416, 66edcb1 | 7100001 to 4 | 4 | 157 | All five kept | 6.6 s |
| `hail.py --gradients` | c907416 | From 7100100 | 8 | 314 | All five kept | 1.0 s |
| Scenarios: four zombies, `clock-stall`, old disks, an old store | c907416 | | 8 | | Passed | 2.5 s |
| `endings.py` | c907416 | From 7100200 | 8 | 35 | Calibration 0.99994 to 1.00001 | |
| The simulator: 3,000 seeds, 1,000 with `--spread`, 1,000 with `--costs` | 66edcb1 | From 7300000, 7310000, 7320000 | | | None failed | 21.7 s |

All `deep.py` jobs but `replicas` ran on six agents with etcd. The recorder's 20 jobs hold 51,346 steps, 194,772 cells read, 2,822 statuses, 30 half-saved steps and 12 refused attempts.
One real record was forged in five ways, one for each promise, and the checker named each.

On a million rows of `generate ads`, with three workers and a small network, five calm jobs had a held-out loss of 0.12327 to 0.12351, and five struck ones 0.12322 to 0.12362.
The struck mean is 0.03% higher, with a standard error of 0.06%. Calm jobs deviate by 0.07%, so these runs show no harm, but cannot prove it below 0.05%.

### Tests changed with the boundary

| Test | Verdict |
| --- | --- |
| `master_test.cc` | As strict: the same 7, 9 and 300, now of what is published. One also demands success. |
| `master_seat_test.cc` | As strict: the same bytes. |
| The simulator's finisher | As strict for the core: a random score still makes two masters settle differently, and counters must now be exact. The real calibration no longer runs under simulated faults, so that rests on `endings.py`. |
| `endings.py`, changed in this audit | It failed with a calibration of 1.026. So does a calm job, also on b86985e, because a small night's level is blended with its parent's. The parent now has no stored level, and the limits are the same. CI does not run it, which is why nobody saw that. |

Not covered for `deep`: expiry, the level and weekdays under faults, spread replicas, and the bound of its own reads, which only the recorder's jobs show. With several workers, a step that all replicas doubled for the network alone would go unseen.

## Two lanes, admission and deltas

In two lanes a row is saved twice, in a fast step and in its span's slow step, and a worker can die between them. Loss cannot see a mistake there, and the totals count only fast steps.

### What checks each promise

| Promise | Check | A sabotaged build that it caught |
| --- | --- | --- |
| A record reaches each lane once, in the same span, on every shard | The simulator, in a quarter of its seeds. It has the real ledger, session and feed, and its own copy of the trader's loop. | A new attempt forgets the open span's rows: 3 of 100 seeds fail. |
| The same with the real trainer. Rows, damaged lines and weighted clicks are exact, with zstd, epochs, threads and a suspension. | `deep.py lanes` | That one, which fails the job. Relearning leaves out one row: 10 ids are named. A resumed fast step is shifted by one row: 24 ids. |
| An id has a row once it has occurred `--min-count` times | `deep.py admitted` and `replicas` | Changed counts are not tracked: 6,683 ids lack a row. |
| Replicas agree to the bit in weights, sums of squares and counts, also after one caught up by a delta | `deep.py replicas` | That one. Changes to every 16th embedding are not tracked: 54 rows differ. |

`lanes` trains a model that barely learns, so a row's label and weight fix its gradient. In each column, runs of 1, 2 or 4 rows share an id. An id of one row takes the slow lane, and the others mostly the fast one.
An id's sum of squares must be what one of the ways to cut its run into steps gives. `test_deep_audit.py` forges a lost row, a doubled row, a doubled step, each total, and one count.

With `--defaults`, the job chooses its own steps, spans, staleness and checkpoints, under Shampoo. That takes 480,000 rows, and the faults end in about the first quarter of them. The check is exact for embeddings and totals, but not for the network. Spans of the full 32 steps remain unaudited.
`lanes` strikes until a worker has resumed inside a span, and `replicas` until a delta was sent, so neither passes without its path.

### Runs

The real jobs ran at c5db0e0a, on 6 cores of a machine with a load of about 100 to 140. Faults were drawn from all of `faults.py`, or for `replicas` from those of processes.

| Check | Seeds | Faults | Result | Longest stall |
| --- | --- | --- | --- | --- |
| `lanes` | 9200001, 9200003; 1 with `--step-rows 512` | 49 | 1,067,200 rows, each once an epoch in each lane | 5.1 s |
| `admitted` | 9200002 | 22 | 302,681 ids judged. With `lanes`, 29 resumptions inside a span. | 2.3 s |
| `replicas` | 9200011 | 17 | Three equal exports; 263,102 ids judged | 1.6 s |
| The simulator: 4,000 seeds, 700 with `--spread`; and at 08a846e6, 12,000 with `--weather beyond` | From 9300000, 9310000, 9100000 | | None failed. 1,380 resumed inside a span, and in 177 the steps to redo crossed a span's end. | 22.4 s |

On 4 million rows of `generate ads --seed 77`, with two workers of two threads, twelve calm and twelve struck jobs ran by turns, a pair for each `--seed`. In each struck job two workers, a server and the master were killed, and a worker and a server paused for 2 s.
The held-out loss was 0.11251 to 0.11272 when calm, and 0.11249 to 0.11273 when struck. The struck mean is 0.008% higher, with a standard error of 0.018%, against a target of 0.05%.
Single pairs differ by -0.09% to +0.12%, and calm jobs deviate by 0.06%, so one pair proves nothing: the first three were all worse.

### What it found

- **A ledger's mark left out the splits of an open span.** The mark is one of the ways in which a master learns that its store is outdated. This was found by reading, and no seed showed harm. It is mended, with a unit test.
- An id that shares its count can get its row late as well as early: of 179,584 ids, 16 lacked one and 18 had one too soon. That is within the design's 1 in 1,000, and the manual now says so. The check is exact for every id whose first 24 bits of code are its own.
- One job waited for a disk until it was stopped. A server was killed, and before it had caught up, another machine lost its disk and name, and then everything was killed. That is the documented limit of two replicas, so the new checks strike at most two faults at once.

### Wrong guesses

- A tolerance of 2% on a sum of squares named 125 honest ids. Their gradients nearly cancel, which magnifies the rounding of the prediction. The bound is now on the root, and follows from bfloat16.
- Pausing a server for 2 s never made its primary send a delta, and files older than the log got snapshots. A delta pays only where the log outgrows the changed rows, which took a larger network.
- The first sabotage of deltas went unseen, because it broke the batched `BeforeChange`, which no table of `deep` calls.

### Tests changed with the lanes

`bits`, `redone` and `crowd` were written for one lane, and the new default gave them spans of up to 32 steps. `redone` then failed, as would its calm job: a slow step comes later in the fade, so more weights are faint.
`bits` and `crowd` now name one lane, and `redone` spans of 4, with the same limits. `replicas` has a larger log, admission and a delta, and compares counts too.

### Not covered with the lanes

With several workers, the network is seen only through the frequent ids that travel in its steps; `redone` sees it directly, for one worker. Adam's and Shampoo's moments are not exported, so they are compared only through the weights.
No real job was judged with the default staleness of 16 and spans of 32, other than by its loss and row count. Nor were expiry under faults, the bound on reads of embedding and dense tables, or saturated servers.

## Open, and not covered

- **With 7% of the trials in one row, three epochs sometimes publish a level 10% low,** and the authors saw 13%.
- **The level of weighted rows with rare ids is still approximate in many epochs.** In [the authors' tries](level.md#left), ten epochs publish up to 10% off, and `fm` with four to six scores 0.79 to 1.16. Neither is a default.
- A new value that collides with a trained weight [lacks its column's average](unseen-values.md#left).
- The slowest recovery in the simulator, 26.1 s (seed 4300151, `--spread`), is near the promised 30. It was not looked into.
- The fuzzers have had no guided search since durations and the new spellings came. None aims at the level sample's rows; a unit test cuts them short.
- Not covered: the gate's new checks of lists and units; CPU quotas and moves to faster machines on real processes; the level sample and averages of `fm`, or of a night too large to be sampled whole, checked exactly under faults; thinned pushes, `hail.py` and `scenarios.py` at this commit; 800 workers; S3 under faults; Helm, systemd and Slurm.

## A gap in the audit of endings

`endings.py` removes its parent's stored level, because a small night is calibrated to a blend of that and its own, and so missed the audit's bound without any fault.
A failover that lost the parent's level, or blended it twice, would therefore go unseen there. A comparison with a calm twin would show it, and is not built.

## Standing turns and very large steps

These ran on four cores of a busy machine, with a build from before edf738f8, so step sizes were given as options.

`deep.py lanes admitted --staleness 3 --rounds 4 --seed 7101` passed, with steps of 96 rows and spans of 6. In `lanes`, no time went to awaiting turns. Each of 403,200 rows reached each lane once in each of two epochs, through 8 faults and a resumption inside a span. In `admitted`, the rows of 990,764 ids agreed with a count of the input, through 6 faults. The longest stall was 5.0 s.

**A long span can pass the limit of 128 MiB for a shard,** since the slow lane is pulled in one read. Each job had one worker, and a list of ids drawn evenly from 2^24.

| Rows | Ids in a list | Width | Servers | Step rows | Span steps | Outcome |
| --- | --- | --- | --- | --- | --- | --- |
| 8 million | 6 | 64 | 3 | 65,536 | 4 | No crash |
| 8 million | 6 | 64 | 3 | 262,144 | 4 | The worker crashed once: `a read may take 128 MiB from each server` |
| 1.6 million | 100 | 16 | 2 | 262,144 | The default | The same crash, once |

All three ended with every row counted. Their models were not checked, nor why the second attempt got through. Since 2212b36d, a default span has over 262,144 rows only if its read would fit with every id distinct.

An exact check with steps of 131,072 rows gave no verdict. To keep so few steps from ending before the faults, each write was delayed by 0.5 s. The job advanced at least every 6.4 s, but the audit gave up after 120 s without the first snapshots, before any fault.

Not covered: exactness with such steps, or with spans of 4 and 32; replicas' bits with standing turns; the bound in embedding and dense tables; faults during an import `from` Parquet; and `export` under faults.

## The scripts

| Script | What it audits |
| --- | --- |
| `everything.py FOLDER --seed N` | It runs all the audits on one machine. It needs root, and about 40 minutes on 8 cores. |
| `drive.py --forged` | The checker itself. It tells one lie at a time in a job's record, and the checker must catch each. |
| `full_size.py` | A job of 800 workers, 64 servers and 20 matrices, through a storm of reports, replaced attempts that wake up, and a server that restarts with an empty disk. It needs root, 16 cores and 40 GB. |
| `leads.py` | Primaries that hand over their shards while save points are made. |
| `stand_ins.patch` | The replies that a large `deep` job reuses. The file says how to apply it to a copy of the tree. |
| `chain.py` | [Continuations](audit-of-continuations.md), and with `--save-every` [their save points](audit-of-save-points.md). |
| `resizes.py`, `turnover.py` | Jobs that [are resized, or have all their machines replaced](audit-of-resizes.md). |

A test that cannot fail proves nothing. So these commands remove each safeguard in turn, such as the fence or the syncing of the log, and some check must then fail:

| Command | What must fail |
| --- | --- |
| `./dev safeguards` | The simulator, or one of the master's staged cases. |
| `tests/audit/without_safeguards.py` | The audit. |
| `ctest --test-dir build -L spec` | The Spin models. |
