# The audit from outside

The recorder, checker and fault drivers in `tests/audit` were written apart from the system, from its
documents and public interfaces. They use one inside fact: a dense matrix deals key k to shard
k % servers. All but the runs on [twelve](#on-twelve-machines) and [thirteen](#on-thirteen-machines) machines ran on one shared 32-core machine: the first audit at a load of 80 to 320,
between commits 6270248 and 0d900da, and then [the closing audit](#the-closing-audit).
[The audit under saturation](#under-saturation) found an update applied twice. The latest was made [after the speed changes](#after-the-speed-changes).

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
| Each row once in a built-in trainer, with turns, large steps, archives, a closing sample and a warm start on other servers | README, input.md, learning.md | `week.py`: every weight of the model. A row trained both in its place and in the closing sample shows only in `rows_trained` |
| A redone step covers the same rows | recovery.md | Every record of `recorder.py` |
| Merged and deferred gradients count once; a relay's batch is applied whole | architecture.md | `--gradients`, `--relay-group`, `--saturated`, `--sparse`. AdaGrad's squares, and reads of sparse rows, only by unit tests and the simulator |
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
| The tables of [stalls](../docs/reference/performance.md#stalls-after-a-fault) and [quality](../docs/reference/learning.md#quality) | Measured again. A master's outage stalls for a median of 0.35 s, where it was 0.20; why was not looked into. Quality was measured beside three fault jobs, with the rare case's held-out rows compressed. |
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

Both audits were repeated on c56a1fc, the last change to `src/`, each by an auditor who wrote none of it.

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
