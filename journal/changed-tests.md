# A second reading of changed tests

A wrong test must be replaced by one as strict, and checked by somebody who did not write the change. Each reader here was a model. They judged from diffs, and ran only the restored tests and those whose runs are given.

The tables give each verdict as it was at the time. Later readings are about [speed](changed-tests-of-speed.md), [placement and resizing](changed-tests-of-placement.md), and [the last changes before 0.6.0](changed-tests-of-0.6.0.md).

## Where the weaker tests stand

A later reader, who had written none of them, went through every test that this page calls weaker or mixed. Each is strict again, or is accepted for the reason given.

| Test | Now |
| --- | --- |
| `Stalls.EveryAttemptMayStartSlowly…` | **Restored** with `--start-timeout`: slow starts then cost no restart. Without the option they cost one, which a hang in a start makes necessary. |
| `slow-spans-get-servers-killed` | **Restored.** It has lost its mark, and must hold. |
| `SlowReadersFillNoMemory…` | **Restored** in `SlowReadersStayWithinTheBudgetOfReplies`, which now passes. That allows 12 MiB for twice the readers, where the first limit was 16. |
| `two-slow-disks-and-larger-steps`, `slow-disks-stop-summing` | Accepted. Their limits are the same, and they are listed as open bugs. CI can demand neither verdict of a bug that shows in some runs. |
| `redone-span-stalls-every-task` | Accepted. It may skip, but `RedoneSpan.ASlowerSuccessorKeepsThePromise` stages its case in every run. |
| `other-columns-lose-levels-of-hours` | Accepted. A series of `deep` varies by 2%, so one alone measured its seed's luck. The mean of four has the same limit. |
| The stalls in the audit of elastic `deep` jobs | Accepted. No promise says when a task joins. In the simulator, a task that has been numbered must advance, or be retired. |
| The simulator's hangs | Accepted. `EndHangsLikeLongStarts` now ends only two kinds. The trial's 30 s follow from the default step timeout of 20 s. |
| The trial of stalled backups | Accepted. No commit waits before the primary's next entry, so the old figure counted idle time. |
| `remove_safeguards.py` | Accepted. About one rollback in 4,000 needs the second disk, so only a staged case finds its removal reliably. |
| The full disk in `test_limits.py` | Accepted. `Membership.DisksThatKeepFailing…` demands the end after five minutes, on the real master. |
| The timed steps in `test_watch.py` | Accepted. The bound is the same, and one status never promised both counts of one moment. |
| `LoginsTest.ATokenWithASlash…`, the NaNs in `typed_forms_test.cc` | Accepted. `ab/c@hub` has the form of `hub/large@v1`, which must stay whole. The NaNs have exact values under their new rule. |
| `thread_sanitizer.supp` | Accepted. One entry covers a function that is a single `mmap`. The others name guards inside libraries that are not instrumented. We did not run without them. |
| `endings.py` without the parent's level | Accepted. It demands a calibration of 1 to the night's own rows, which a blend with the parent's level would hide. |
| 23% of faint weights | Accepted. Steps fade in a job's last quarter. The squares do not, and keep their 7%. A lost or doubled push fails as before. |
| Adam and short spans in the exact audits of `deep` | Accepted. Shampoo and long spans depend on timing, so two sound runs would differ. Another audit runs the default spans and staleness. |
| The rates in `test_deep.py` | Accepted, with a gap: that test no longer shows a warm start at the default rate. |
| `WhileFewRowsChangeSnapshotsAreRare` | Accepted. Deltas fill their room after 16 checkpoints wherever the test begins, so eight may hold one snapshot. It also bounds the disk. |
| The nine scripts of the gate, `two-replicas-power-cut`, `worker-reads-secret` | Accepted as limits that the manual states. Eight of the nine are false alarms, and allow only the option that they name. The ninth bounds a missed fault at 2% of loss. |
| The warm starts from 0.1.0, `TimedSeries`, and the others whose product promises less | Accepted. A guess became a refusal or a stated limit, and the tests got its option. |

### What nobody had read

| Change | Verdict |
| --- | --- |
| The 14 scripts that 8a3d5b79 deleted | As strict. We ran them all on f260537d, and 12 hold unchanged. The other two demand the guess that 9.60 is 9.6, and hold with `price:number`. `typed_spellings.py` and `typed_forms_test.cc` have the spellings' cases. The two about dated columns have only a near successor, but the rule that they guarded is gone. |
| `unsynced-server-loses-night` (817e9125) | Accepted. It was open. Such a server is now refused, which `test_web_sync.py` demands. |
| `old-release-misscores-new-model` (a3dc4173) | Accepted. Every new model has the current format, which an old release refuses. `test_format_version.py` demands that format. |
| The simulator's stand-in for calibration (5f7d5d6c) | As strict for the core, and it gained a check of the counters. Only tests on real processes, such as `endings.py`, now put the real calibration through faults. |
| The simulated agents, masters and machines (5fde0656) | As strict, but for one accepted excuse: a worker on a draining machine counts as struck, since it must leave anyway. The rest lets two jobs share a cluster. |

## After 736521f2

| Test | Verdict | Why |
| --- | --- | --- |
| The 3 s wait in `heir-with-old-files-refuses-handover` | As strict, but it proved nothing | Without its fix, the script held with the wait and without it. |
| `two-slow-disks-and-larger-steps` | **Weaker** | It is open in some runs, so CI takes either verdict. The limit is the same. |
| Six scripts that lost their marks | Stricter | They must now hold. Only marks and descriptions changed. |
| `late-night-without-dates-sets-level`, `torn-totals-hide-clicks`, two scripts of optional columns | Same checks | They are open, since their fixes were undone. `late-nights-in-a-row-set-level` and a case of `placement_test.cc` came and went with their fixes. |
| `optional-column-filled-everywhere`, `feed_test.cc` | As strict | Only the control changed, and a fake has moved. |
| The stalls in the audit of elastic `deep` jobs | **Weaker** | A task other than the first answers only from when it shows, so one that never joins is no stall. Jobs of a fixed size are judged as before, and five new cases test the checker. |
| `LoginsTest.ATokenWithASlash…` | Mixed | Its tokens now have a capital or a digit, so nothing demands that `ab/c` is hidden. Three more URLs must stay whole. |
| The NaNs in `typed_forms_test.cc` | Mixed | They have their own test, with later nights, and have left `NoLaterNightChangesThat`, since a later night may now change them. |
| `room_test.cc`, `open_stalls_test.cc`, `partitions_test.cc`, `checkpoint_test.cc`, `overload_test.cc`, `test_old_nights.py` | Stricter | Cases were only added. |
| `Placement.TheOnlyWorkersMachineHasFewServersMovedIfItReachesNone` | Removed | It came and went with the five minutes between trial moves. |

The reader wrote the next changes. Two further models read them and agreed, but found the timed steps slightly weaker.

| Test | Verdict | Why |
| --- | --- | --- |
| `heir-with-old-files-refuses-handover` | Stricter | It [fails without its fix](bugs/heir-with-old-files-refuses-handover.md) again, and has lost the wait. |
| `odd-traffic-shifts-other-weekdays` | Mixed | The limit is the same. One case takes the median of three series, and two must hold in all three. It fails without its fix. |
| `other-columns-lose-levels-of-hours` | **Weaker** for one series | The limit is the same, but `deep` takes the mean of four series. One alone [misses it now and then](bugs/other-columns-lose-levels-of-hours.md). |
| `slow-disks-stop-summing`, `slow-spans-get-servers-killed` | **Weaker** | They are open in some runs, with the same limits. |
| The timed steps in `test_watch.py` | Same bound, in a later status | Times are live and steps are as last saved, so one status had 156 times for 135 steps. |

## From ca09daa0 to 736521f2

| Test | Verdict | Why |
| --- | --- | --- |
| `SlowReadersFillNoMemory…` | **Weaker**, since the product promises less | It came with a limit of 16 MiB, which 64295626 raised to 20, along with the manual's bound on a server's memory. `slow-link-piles-up-replies` keeps its limit. |
| `redone-span-stalls-every-task` | Stricter, but **may skip** | It keeps 30 s, and holds only after a half-saved slow step. If five minutes of strikes leave none, it skips, whatever the cause. While it had ten strikes, at a load of 320, one run with the fix held after nine strikes. Two on ca09daa0 could not judge: ten strikes missed, or `taskset` met an ending thread, which the reader mended. So these runs do not show the fix. |
| `young-series-misses-backfill` | Split | It lost its mark along with its third case, of dates only in paths. That is `late-night-without-dates-sets-level`, which is open, with the same 8%. |
| Three warm starts in `test_released.py`, `upgrade-takes-weights-for-new-unit` | **Weaker**, since the product promises less | A model of 0.1.0 needs `--accept uncompared`. A new test demands that refusal. |
| The replay in `test_doubtful_input.py` | Same assertions | Its 100 torn lines are no longer clicks, for which a night is now refused. |
| `TimedSeries` | Accepts more | Every night has `--accept unseen`. The four scripts that used it before each held once without that. |
| `AWarmStartRestrainsALaggingDirectionLess…`, `SpanPacer.ASpanTakesAFewSeconds…` | Moved | They follow new rules with exact values: a gain of 5, not 1, and 2 steps of computing, not 4. `mf-nights-lose-weak-tastes` is unchanged. |
| `late-divergence-in-large-steps-published` | Same limit | It is now open in some runs, so CI takes either verdict. |
| `scripted-part-loses-plain-tensor` | Same checks | It holds through a refusal that names the tensor, which it always allowed. The tensor is still not published. |
| The other scripts that lost their marks | As strict | Only marks and descriptions changed. `weekly-jobs-repeat-holiday`, `slowest-joiner-never-catches-up` and `catch-up-starves-live-shard` are open again, with the same limits. |
| The simulator's lasting damage | Mixed | No fault, limit or check changed, and a seventh of the seeds have the single ring again. But after the healing, steps have up to 500 rows, so far fewer run beside the repairs. |
| `StaleDelegate.CostsNoWorkerInALargeCluster` | Stricter | It must now pass. |
| `one-ordered-day-misses-hours`, `unseen-value-lacks-average`, `weekly-jobs-repeat-holiday`, `stale-listing-defeats-swap`, `DiskHoldsUnderThreeShardsWhileAJoinerFallsBehind`, `test_unseen_values.py` | Stricter | 3% replaces 5% in the first. The others demand more, or hide more from the program. |
| `shampoo-halves-rare-clicks` | Stricter | Jobs must reach 0.93. The 0.75 without calibration has moved from real processes to the reference replay. |
| The simulator's `UnsentBytes` and `TryLinks` | As strict | The first falls as a frame travels, as a real connection's does. The second judges each link as before. |
| `plain_predict.py`, `tests/reference/replay.cc` | As strict | They follow the list of L1's zeros. |

The testers' first scripts are no stricter than those that changed here. Of the unchanged ones, `upgrade-steps-run-night-twice` and `upgraded-job-has-no-command` no longer run an old release's program, and `expiring-mf-keeps-format-3` does only if it is there.

## From bb927ef7 to 709a2266

| Test | Verdict | Why |
| --- | --- | --- |
| `redone-span-stalls-every-task` | **Weaker** | It may now strike without having found a slow step, and never demands that a span is redone. In three runs on 0f2061d3, on a heavily loaded machine, no worker logged a redone span, and one run failed at 30 s. One run on bb927ef7, without the fix, redid a span and held. So it does not show the fix. It is marked open in some runs. |
| The full disk in `test_limits.py` | **Weaker**, partly restored | It accepted any failure, and now demands 130. No test sees a local job give up after its five minutes. |
| Open files in `test_limits.py` | Restored to the manual's new figure | It took its limit from the program's message. Its first case, 12 workers and 4 servers under 48 files, is now refused. |
| `Stalls.EveryAttemptMayStartSlowly…` | **Weaker** | One start of 150 s cost no restart. Now all three start slowly, and a new test expects one restart in the old case. |
| The simulator's hangs | Mixed | Seeds and trials use the default timeouts, which is stricter. But `EndHangsLikeLongStarts` ends hangs that the master had to end, and the trial gives a custom worker 30 s, not 10. |
| `remove_safeguards.py` | **Weaker** | A unit test may now catch a removal, so nothing shows that the simulator notices a missing second disk. |
| `Membership.DisksThatKeepFailing…` | Moved | The job must fail after 290 to 310 s, not 200 to 260. That is later, narrower, and the manual's five minutes. |
| `accept-overlap-revives-column` | Same verdict | A night with `--ignore` now needs `--accept uncompared`. |
| `worker-sleeps`, `worker-never-joins` | As strict | They have the defaults and 30 s. `short-timeouts` keeps both hangs at 10 s. |
| Three scripts of slow disks, `slowest-joiner-never-catches-up` | Limits as before bcc10fcc | All four are open. Two have passing successors. `two-slower-disks` and `two-slow-disks-and-a-lost-worker` had lost their ceilings of 70 and 60 s, which are restored. Three runs of each took 36 to 42 s, and 42 to 46 s. |
| `ElectionTest.ASlowOrFailingStore…`, `SessionTest.AbandonedReadsCountUntilAnswered` | As strict | Both demanded a bug. Their successors bound the behaviour from both sides. |
| `replay-refuses-after-damaged-base`, `local-full-disk-ends-job-early`, `simulation_two_jobs`, `LossCheck`, the simulated store and masters, `shard.pml` | Stricter | More is demanded, or more faults strike. |
| `Progress.ScoringThatTimesOut…`, `module_batch_test.cc`, `carrier_test.cc`, `master_seat_test.cc`, `FakeCluster`, the recovery fuzzer, `deep.py` | As strict | Only signatures, fakes and options changed. |

## The spare version, before bb927ef7

`EveryKeptChainHasAVersionBeforeIt` is as strict: its lists are exact, and it damages both spares. The week in `test_versions.py` had stopped checking the night on which the spare must stay. That is restored.

## 5fde0656 against 3b752781

| Test | Verdict | Why |
| --- | --- | --- |
| The trial of stalled backups | **Weaker** | 0.5 s from the primary's next entry replaces 1 s from the fault, which 10 of 300 runs missed. Time before that entry is not counted, even if an earlier one waits. |
| The open page in `test_watch.py` | As strict | Its worker must redo a half-saved step, as any must. |
| `test_web_sync.py`, `test_deep.py`, the audit's checker | Stricter | An exact exit code, equal bits, and no task that stops being finished. |
| `WAITS_FOR_A_ROUND` in `deep.py`, ctest's timeout | Same assertions | The job is twice as long. The timeout is 4,500 s, not 1,800. |
| `thread_sanitizer.supp` | **Weaker** | Two more suppressions. Their reasons are plausible, but were not verified. |
| `defaults_test.cc`, `placement_test.cc`, `model_test.cc`, `multiply_test.cc`, `embedding_files_test.cc`, `SuspendedJobsAreNeverForgotten…` | As strict | They follow new behaviour with exact values, or have moved. |

## Earlier changes

- **Restored:** 3 and 8 weighted epochs on 12 columns, in `test_learning.py`. Eight runs were at most 1.6% off, against 5%. The two `mf` scripts and `repeated-index-unsettles-factors` have their first limits again, and are open.
- **As strict:** the retimed kills, etcd without syncs, the top-up of the shared etcd, and the quick reply before a slow one.
- **Weaker, and passing at the bad figure:** the nine scripts of the gate in bcc10fcc, `two-replicas-power-cut` and `worker-reads-secret`.
- **Weaker:** `endings.py` without the parent's level; 23% of faint weights; the rates in `test_deep.py`, where the warm start no longer has the default; Adam and short spans in the exact audits of `deep`; and one snapshot where none was allowed.
- **Weaker, since the product promises less:** long steps, torn lines and doubtful headers need an option. An open etcd is refused, not survived. `--fresh` may wait, old replicas are only named, and a forked child may raise.
