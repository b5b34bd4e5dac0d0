# The time that CI takes

A landing now sanitizes only [a choice of the tests on real processes](sanitizers-by-coverage.md). The budgets below are for the whole matrix, which is `.ci/run --full`.

## Twenty minutes on 32 cores

At b86985e `.ci/run` took 30 to 33 minutes, although its work, estimated below, would fill 32 cores for
about 13. It gave each build a third of the cores, ran a stage's ctest, NumPy 2 and pytest one after
another, and began the 500 bug scripts only when all else had ended, 11 at a time. Most of those
scripts wait: 322 of them used 1,854 CPU-seconds in 4,401 s.

### The budget

This was worked out before the first whole run, from b86985e on six cores of a machine with a load
of about 100. *Turns* are the seconds for which tests run, times the cores that they reserve.

| Stage | CPU-seconds | Turns | Should run from, to | From what |
| --- | --: | --: | --- | --- |
| `prepare`: the optimized build | 3,000 | | 0, 150 s | Measured. The longest unit takes 58 s, and the downloads run meanwhile. |
| `lint` | 1,900 | | 0, 600 s | On two units, clang-tidy took 0.85 of the compiler's time. |
| `test`: ctest | 1,350 | | 150, 700 s | Measured: 140 for the unit tests, and 1,210 for the simulator, Spin and the fuzzers. |
| `test`: pytest, and NumPy 2 | 2,700 | 6,800 | 150, 750 s | 685 tests ran for 4,600 s in all. The CPU time is what remains of the 83 minutes that `./dev test` took. |
| `bugs` | 3,500 | 8,000 | 150, 800 s | They ran for about 8,000 s in all, and the longest for 140 s. The CPU time is scaled from the 322, and rounded up for killed processes. |
| `safeguards` | 400 | | 150, 700 s | A guess. It rebuilds eight times, one after another. |
| `sanitize thread` | 1,750 + 4,200 | 6,000 | 150, 350, 950 s | The build took 0.85 of the optimized time on two units. The tests are a guess: 1.5 times `tests/cluster`, and ctest. |
| `sanitize address,undefined` | 4,000 + 3,000 | 4,000 | 150, 500, 950 s | The build took 2.0 times as long. The tests are a guess. |
| All | 25,800 | 24,800 | 950 s | |

The CPU time alone needs 810 s of 32 cores. The critical path is `prepare` and then the turns, which
need 780 s. So each further 32 turns cost a second, and a test in `tests/cluster` counts three
times. On two cores the stages run one after another, and the same work takes about four hours.

### The first whole run

At 66edcb15, with nothing cached and beside other work that took the load to 170, it took 1,974 s. Lint stopped at once, on a type name that two headers defined.

| Stage | CPU-seconds | Budget |
| --- | --: | --: |
| `prepare` | 2,990 | 3,000 |
| `test` | 4,950 | 4,050 |
| `bugs` | 2,630 | 3,500 |
| `safeguards` | 560 | 400 |
| `sanitize thread` | 18,030 | 5,950 |
| `sanitize address,undefined` | 12,420 | 7,000 |

The guesses for the sanitizers were far too low. A job of 100,000 rows takes 2.6 CPU-seconds when optimized, 13 under ASan and 41 under TSan, of which 77% is in TSan's own library.
Each `status` that a test asks for costs another 0.1 to 0.2. Running fewer tests under TSan would be the largest gain, but would drop checks.

Three tests failed only under a sanitizer, on that load:

- Two kill four processes in turn, and waited for a further tenth of the rows after each recovery. Their slow looks added up until the job ended first. They now strike at fixed tenths.
  That was not enough, and blaming other work was a wrong guess: three cases failed again with CI nearly alone, which by itself takes the load over 100.
  Under ASan these jobs now have five times the steps, and every sanitized test reserves half as many cores again.
- etcd timed out a write while it synced 160 MB to the busy disk. The tests of its quota now run it without syncs.

At d2740b25, nearly alone and with a partly warm cache, the run took 1,565 s, so **the aim of 20 minutes is missed.** Its 43,000 CPU-seconds bound it, and the sanitizers take three quarters of them.
Two tests failed. One took its snapshot of etcd before a suspended job's last save, which is inferred and was not reproduced. In the other a narrow network had not yet found an interaction; at a higher rate it did in 20 runs of 20.

### Options

| Option | Result |
| --- | --- |
| A fixed number of pytest workers for each stage | Not built. A stage that ends leaves its share idle, and nothing keeps four saturating tests from meeting. |
| ctest as the one scheduler, with `PROCESSORS` and `COST` | Not built. No test could start until all three builds had ended, and each would pay for pytest's start and its fixtures. |
| One pool of cores for all runs of pytest, as locks on a file | Chosen: `tests/conftest.py`. A test that waits reserves a quarter of a core, and one that saturates up to four. |
| Pinning each test to cores of its own | Not built. A local job sizes itself by the cores that it may use, so the workloads would change. |
| Scratch folders in memory | Not built. The scripts write over 100 GB, but a sync that costs nothing would loosen the fault tests. Instead, at most three tests that write over 50 MiB a second run at once. |
| xdist's default dealing, with the longest first | Not used. It deals runs of neighbours, so one worker would get all of the longest. `loadgroup` deals them singly. |
| Lint on a sanitizer's build folder | No gain. Lint's folder builds only the protobuf sources, and a sanitizer's lacks the Python module and the benchmarks. |

The safeguards' scratch copy takes its objects from ccache, so that stage starts when `prepare`
ends. Compilers run at `nice 19`. clang-tidy and the tests that only compute run below that, in the
idle class, so that the sanitizers' builds, which tests wait for, end first.

CPU time was the wrong measure of what a test needs: on the busy machine, scripts that compute
throughout showed half a core. `tests/costs.tsv` counts runnable threads instead. That errs the other
way under load, 1.65 cores for the mean script against 0.42 of CPU time, and would have made the turns
take over 20 minutes. So the table's first figures are halved, except for the audit and the tests that
hog the disk, which keep their slack. Twelve scripts at a time on those six cores, about twice what the
pool allows, gave the verdicts that were expected. The table is better recorded again on a quiet machine.

`./dev check` took 48 s on the six cores with nothing to compile. Its longest unit test waits for 27 s.

## Fitting the first CI into two cores

CI builds three times (optimized, ASan with UBSan, TSan) and runs clang-tidy, and must end within
90 minutes on two cores. The first optimized build alone added up to 3,800 s of compile time over
213 files. Nearly every file parses protobuf, Abseil and spdlog again. All figures here come from a
32-core machine that was busy with other work (load 60 to 500).

### Options

| Option | Result |
| --- | --- |
| One unit for each file | The 3,800 s above. Four such passes would not fit, so the run was stopped. |
| One unit for each folder | All of lint takes 615 CPU-seconds. Each build with its tests takes 1,630 to 1,670. |
| Precompiled headers | Not tried. They save parsing, but clang-tidy would still match every declaration in them. |

Folders won. They cost a few file-local names that clashed, and one file that must stay apart
(`<linux/tcp.h>` and Asio disagree). clang-tidy's `misc-unused-using-decls` looks only at the main
file, so it now reports in an editor but not in `./dev lint`. The optimized build keeps the hot
modules as separate files, as they were when their speed was measured.

### Time

| Run | Wall | CPU |
| --- | --- | --- |
| `.ci/run`, 32 cores, stages side by side, nothing cached | 442 s | 5,720 s |
| pytest on two cores, one test at a time | 911 s | |
| pytest on two cores, two at a time | 515 s | 648 s |
| The same under ASan and UBSan | 374 s | 499 s |
| The same under TSan | 579 s | 919 s |

On two cores, the three pytest runs take 25 minutes, and the other 3,650 CPU-seconds take at least
30 more. So the estimate for the whole is about an hour. It has not been run whole on two cores.

## What the first whole run found

Two modules each defined `nightjar::HttpRequest`. The linker kept one destructor for both, without
a word, so a fetch from HTTP or S3 freed the wrong members. Every test passed in the optimized
build; ASan failed four. `LogFiles` had two definitions as well. Lint now refuses a type name that
two headers define.

A fuzzer had stopped compiling, because no ordinary build holds the fuzzers. clang-tidy now reads
them with their real flags.

## When a killed process has ended

The fault driver waited for a killed etcd's environment to vanish from `/proc`, and then restarted it unless it was running. But the
environment goes with the first thread, and `waitpid` waits for the last: asked at that moment, it said "running" 20 times of 20.
On a busy machine the gap outlasted the driver's polling, and etcd stayed down. The harness now counts threads.

## Fuzzers and safeguards in CI

libFuzzer would have needed a fourth build, with clang. A driver that makes each input from its
number runs the same targets in the builds that exist, ASan's included: 4 CPU-seconds for all seven
when optimized. It has no guidance, but most targets edit sound data, so blind inputs still reach
deep. With the check of job ids removed, the store's target failed on input 13; with signatures
unchecked, on input 23.

Removing the seven safeguards takes 141 s and 162 CPU-seconds with a warm cache on a busy machine.
Each row stops at its first failing seed, and the scratch copy shares ccache with the checkout, so it
runs after the optimized build and not beside it. The edits are matched as text and go stale when
code moves, so lint tries them without building.

## A wrong sum that only ThreadSanitizer's build gave

The unrolled key coding of 0efdacd gave wrong margins with GCC 12 at `-O1 -fsanitize=thread`, on every instruction set. The optimized and the AddressSanitizer builds were right.
One passing test made us blame its shortcut for a full table, wrongly: three other tests still failed without that. A plain loop in place of the unrolled `LoadOwners` then passed them all.
We did not find the cause. The gain had been within the noise, so `hot_keys.cc` is back as it was.

## What the test of the schedulers covers

`tests/cluster/test_schedulers.py` installs and upgrades the chart on a real API server and controller manager, 1.34, under the
`restricted` pod security level. It takes the pods that the controllers make, and runs the agents' and the CronJob's commands and
probes as plain processes, against an etcd with TLS and passwords. The night trains through a drain with exact counts, and the budget
refuses a second eviction. The unit passes `systemd-analyze verify`, and its command line starts an agent.

The Slurm script has no test. It was tried with Debian's slurm-wlm 22.05, as three nodes on one machine.

## A failure that reruns did not find

At 3fc37628, `test_a_crowd_asks_little_of_a_starved_etcd_and_then_leaves_it_alone` failed once at a load above 100: 30 s after etcd had recovered, more agents than the delegates were still connected to it.
Another 42 runs passed, most of them ten at once on four cores. Reading the code found [five ways to keep a connection](bugs/agents-stay-connected-to-etcd.md), and four could be forced. The test was right, and is unchanged.

That run took 1,855 s, on a machine that lost up to an eighth of its time. The simulator runs at idle priority, and took 990 s of its limit of 1,800; beside other work it took 1,400.
Its limit is now 4,500 s.

## A resumed job that failed now and then

One run kept only `assert 1 == 0` from `test_an_open_page_follows_a_cancelled_job_to_its_publication`. We guessed at a port or a lock that the cancelled job still held, wrongly.
With 24 copies at once on eight cores, 14 of 150 failed, all with `task 0 finished without redoing step N`.

The cancel had left a step on only some shards. The test's worker found its flag on resuming and finished at once, although the manual has it ask `redo` first.
So the product was right. With `redo` in its loop, 120 of 120 passed. Four bug scripts had such a loop, and now ask `redo` too.

The summary of `.ci/run` now has `CLUE` lines for each failed test: the failing line, and the end of what its last two jobs and the test itself printed.

Reading the other tests showed two more races, neither of which we saw fail:

- `test_watch.py` chose an agent's range of ports by its process id modulo 90, so two builds' runs could share one. The range is now claimed, as single ports were.
- In `test_web_sync.py`, a job of 4,500 short steps could end before its cancel. Its server now refuses the parts until then.

## Five of eight runs failed

Each time one or two tests failed, and seldom the same. The figures below are from five cores of a machine with a load of 60 to 240.

### Faults that race their job's end

| Option | Result |
| --- | --- |
| More rows or smaller steps | Tried twice, above. It only moved the race. |
| Hold back the export | The job cannot end, but a late fault would strike no training. |
| Slow the replicas' syncs until the last fault | Chosen: `tests/brake.c`, in 20 files of `tests/cluster` and ten scripts. |

A fault would then nearly always find the job asleep in a sync. So in `tests/cluster` the job gets 100 syncs at full speed whenever the test has seen the status that it waited for.
Tests that strike at once took their last look within the first 10% of the rows. Those that aim at 40% took it at 42 to 46%, also under ASan.

The tests of elastic and shared jobs already slow their input, and had seen at most 21% of it. Those of deltas hold back the export. Neither kind needed the brake.
Some scripts still race their job, and say that they cannot judge if they lose: `git grep 'ended before' tests/bugs`.

### The size of a shared etcd

etcd's size in use includes pages that its next commit frees. With values of 1 MB, it read 72.1 MB after the 65th and 69.1 MB after the 66th.
So the product's stop can lift again, but only on a reading that leaves the other programs their 64 MiB, and the product is unchanged.
`SharedEtcdTest` expected a second store to refuse because the first had. It now fills etcd until the values alone are over the line.
The old test passed 51 of 51 here, so that this was CI's cause is inferred from its log and those readings.

### Sharing the cores

Linux shares the cores by session first. Each agent and etcd of a test has a session, while all of pytest, ctest and the compilers had one between them.
That probably explains the second that a look at `status` took. Now each worker of pytest has a session, and so has ctest, which also takes its cores from the pool.
The sanitized tests start only when the optimized ones have ended, and their builds fill the idle time before.
Beside other work, `test` then ended after 1,171 s and `bugs` after 1,196 s. The pool was full whenever we looked.

A lab found its processes by a tag in their environment, which nginx's workers overwrite. It now also kills each process group that it started.

### Every run

| Test | Passed | Note |
| --- | --: | --- |
| An open page follows a cancelled job | 50 of 50 | |
| Parquet's readers killed, over HTTP | 53 of 53 | One under ASan |
| A crowd on a starved etcd | 50 of 50 | |
| `SharedEtcdTest` | 51 of 51 | |
| `wrong-login-shows-no-cause` | 50 of 50 | 16 to 44 s with its setup, against 40 s without. The slowest ran with three tests to a core. |
| A suspended job resumes, under ASan | 13 of 16 | With three tests to a core, three had not ended after 240 s. Three more were interrupted. |
| `drain-loses-cancelled-job` | 4 of 6 | With two or three tests to a core, it missed its deadline of 40 s. Two of the passes were without the brake. |
| `suspended-job-loses-machine-after-machine` | 1 of 2 | With three tests to a core, it was still training at its limit. |
| The other eight braked scripts, such as `cancel-without-out-is-forgotten` | 8 of 8 | |
| `rolled-back-night-resumes-as-success` | 6 of 6 | |
| Braked tests of `tests/cluster`, once or twice each | 88 of 89 | One lacked its release, and passed twice with it. |
| 52 tests of elastic jobs, sharing, `serve`, deltas and their audits | 156 of 156 | |
| 57 open scripts showed their bugs | 57 of 57 | |
| 14 cases with bounds on loss or level, drift among them | 220 of 220 | Ten each, and 90 of the one below |

`test_clicks_match_sequential_training[correlated]` has a margin of 0.10% of the loss, with a deviation of 0.03% and a least of 0.008%. It may fail about once in some hundreds of runs, and is unchanged.
The other margins that we measured were at least 13 deviations.

A healthy master was once deposed under ASan, after 4 s of silence. We did not reproduce that, also not with each of etcd's syncs delayed by 0.5 to 2.5 s, and the cause is unknown.
With three tests to a core, a sanitized master took 2 s from its start until the agents knew its address.

## Checks that rested on a few seeds

A seed's run is fixed, but each change to the master deals all seeds anew. So a check that needs a rare seed fails now and then from one commit to the next.

| Check | Seeds that met it | Now |
| --- | --: | --- |
| The probe "a model was published twice" | 6 of 11,000, and CI runs 8,000 | While faults last, one master in ten is killed as it publishes: 84 of 2,000. |
| Removing the second disk | About 1 of 4,000 rollbacks | The master's staged cases notice it. A chosen range of seeds had only moved the risk. |
| The next rarest probes of `simulation` | 30, 41 and 47 of 8,000 | Unchanged |
| The rarest of elastic jobs, and of two jobs | 11 of 750, and 16 of 170 | Unchanged. CI runs 1,500 and at least 170. |
| Removing the splits begun on any shard, the duplicate check, the fence or the highest hold | 8 of 647, 596, 424 and 327 elastic seeds | CI runs 1,000. The first and the last had no unit test, and now have. |
| Eight other removals | At least 8 of 132 | Unchanged. Without the save before publishing, one of the first 60 failed. |

`simulation_beside_peer` pins a seed that must pass. It is no likelier to fail than any other, but probably no longer meets the placement for which it was chosen.

One seed in 8,000 failed because three successors of a server in a row lacked `--init`, after the faults had stopped. The job was right to fail, and that fault now strikes a server at most twice.

### Repeats

These ran two to eight at a time on two or four cores, of a machine with a load of up to 300.

| Tests | As marked | Note |
| --- | --: | --- |
| The simulator's 43 entries, at 5d08fed2 | 41 of 43 | The seed above, and one that was pinned to show an open bug, and no longer did. |
| `simulation` and `simulation_lasting`, at 85a04b99 | 2 of 2 | The rarest probes were met 25 and 85 times. |
| `test_new_rows.py`, correlated clicks and long-tailed epochs, on two cores | 105 of 105 | Seven each |
| 85 scripts that were added from 5fde0656 to bb927ef7, on two cores | 111 of 111 | Those of learning twice. Two more runs lacked pyarrow. |
| 39 later scripts of faults and learning, twice each | 76 of 78 | Both failures were [a second cause of a bug](bugs/returning-machines-hold-up-successors.md). |
| 14 still later scripts of faults | 14 of 14 | |

These bounds are the tightest that we found. No run crossed one, and they are unchanged.

| Test | Runs | Seen | Bound |
| --- | --: | --- | --: |
| `mf-nights-lose-weak-tastes` | 19 series | RMSE 0.5248 to 0.5254, and once 0.5261 | 0.5264 |
| `test_epochs_over_long_tailed_weights_are_calibrated_for_new_rows` | 7, and 20 of its job | About 2.6% low, with a deviation of 0.6%, and at worst 3.9% off | 5% |
| `test_clicks_match_sequential_training[correlated]` | 7 more | At most 0.20% above the sequential loss | 0.3% |
| `cut-rack-takes-task-machine-by-machine` | 2, and 2 of a copy | 18 to 26 s. In the copy the stall took 16 s, and the steps that it awaits took the rest. | 30 s |

`redone-span-stalls-every-task` gives a worker a quarter of the last core, which two other tests crowd. It now takes their lock. Other work on that core still slows it.

## More repeats

These ran several at a time on two to four cores, of a machine with a load of up to 300.

| Scripts | As marked | Note |
| --- | --: | --- |
| At ca09daa0, on two cores: the 20 open ones, and 210 others added since 5fde0656 | 230 of 230 | Once each |
| `mf-nights-lose-weak-tastes` | 10 of 11 | [A bug of the product](bugs/mf-series-stays-stuck-on-noise.md), since fixed |
| 59 that were added or changed up to 1d5550ae, on two cores | 58 of 59 | The next row's script failed. |
| `slowest-joiner-never-catches-up`, at 6acac2de | 17 of 20 | The passes took 10 to 59 s of its 60. It is now marked as open in some runs. |
| `catch-up-starves-live-shard`, at 6acac2de | 12 of 14 | So is this. |
| 23 that were added or changed from 1d5550ae to 6acac2de | 23 of 23 | Once each |

`full-disk-counts-as-room` does test its fix: without `HasOnlyBadDisks` it showed its bug in 6 runs of 6.

The spread of `test_clicks_match_sequential_training[correlated]` comes from the delay. In 29 runs its job ended 0.17% above the sequential loss, with a deviation of 0.03%, and at most 0.22%.
At staleness 0 it is 0.07%, with a deviation of 0.008%. A replay at the greatest delay gives 0.26%, and the bound is 0.3%.
Another 115 runs on two and four cores gave 0.170%, with a deviation of 0.025%, and at most 0.243%. The bound is five deviations away, and unchanged.

`heir-with-old-files-refuses-handover` could not judge in about 1 run of 40. It killed a machine just as its spare joined, and the successors then went to other machines, which is sound. The spare is now the only machine that can take the successor.

Three more runs under ASan did not reproduce the deposed master of `test_queue.py`. Its record never went unchanged for over 1.2 s, against a patience of 4 s, and no agent synced a file on its main thread after its start. The cause is still unknown.

## The finer rules

`./dev check` builds incrementally, and runs about two minutes of the tests [near the changed files](../tests/changed_tests.py). Under `.ci/run`, the sanitizers repeat the unit tests, the simulator, the fuzzers, and a selection of the tests on real processes.

When many tests have been added, `./dev coverage` makes that selection anew, in `tests/sanitized.tsv`. The selected tests run 98% of the code that all of them run. A test that the file does not list runs under every sanitizer.

With 16 cores or more, `.ci/run` runs its stages side by side. `NIGHTJAR_CI_LOGS=FOLDER` keeps each stage's log in that folder as it is written. `JOBS=N` limits the number of compilers that run at once. The tests start their own etcd, nginx and Prometheus.

## Writing a test

- **Keep file-local names unique within a folder.** Most folders of `src` compile as one unit, so two files' anonymous namespaces can clash.
- **A test must pass on any date.** A job whose input has no date in its path belongs to today. So a test that continues a stored model puts the date in its input's path.
- **List a slow test.** A test on real processes waits until its cores are free, and the longest tests start first. If yours takes over 10 s, add it to `tests/costs.tsv`. `NIGHTJAR_RECORD_COSTS=FILE` writes the line for you.
- **Keep the job from ending too soon.** A test in `tests/cluster` that acts on a running job takes the `brake` fixture, which slows the job down until the test calls `finish`.
- **A test's own worker must redo steps too.** If it ends when a flag is set, it must first ask `redo`, or it may finish with a step that only some shards have.

Rounding gradients or replies harms rare ids first. So judge any such change with `bench/rare_ids.py`, which reports [the mean held-out loss of five runs](rare-ids.md) on the logs of `generate users`.

To search for more bugs in series of nights with faults, run `NIGHTJAR_SERIES_SEEDS=N ./dev test tests/cluster/test_series.py`.

`generate users` can write a thinned night. With `--keep-negatives 0.1` it keeps a tenth of the rows that have no click, and training then needs `--weight weight`.

## What is tested of the setups

`tests/cluster/test_schedulers.py` installs and upgrades the chart on a real Kubernetes 1.34 API server, under the `restricted` pod security level. It then runs the pods' commands as plain processes. The systemd units pass `systemd-analyze verify`. The Slurm script was tried once, as three nodes on one machine.

## A script that needs its cores

`redials-swamp-slow-server` failed once at aac659cd, while other builds and tests held the load near 300. Its 80 handshakes take 8 s by design, and must end within 28 s. At a load near 260 it failed on that commit (38 s) and on 8b155522 (50 s), so the cures in between are not the cause. It passed in the next run, which had the machine to itself. The script is unchanged.
