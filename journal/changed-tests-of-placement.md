# Second reading of the tests that the planner, resizing and the cures of waits changed

A model that had written none of it read every change to an existing test, audit, script and proof since f260537d. It judged from diffs, and ran only what this page says that it ran.

## The simulator

| Check | Verdict |
| --- | --- |
| `Stalls.EveryAttemptMayStartSlowly…` | **Weakened, and restored.** Its successor expects one restart where it allowed none, which is the price of [cutting off a hung start](bugs/unmeasured-start-hang-costs-ten-minutes.md). The old test is back, with `--start-timeout` and nothing else, and passes. |
| "only a lost shard is given up" allows a resize | **Weakened, and restored.** It excused a resize in any weather, even if nobody had asked for one. It now does so only in `--weather resizes`. The 1,000 seeds of resizes and lost rings in CI pass. |
| `EndHangsLikeLongStarts` | Stricter. It ends a hang only after a cut, or in a first attempt's scoring. It ended those before, and three more kinds. |
| `IsLastTry` | Weaker, and accepted. It withholds one fault, and only where the manual says that this fault ends the job. `simulation_fourth_failure_at_start` pins the seed, but we did not check that the seed still reaches the case. |
| An agent continues a stopped server | Weaker, and accepted. The fault is the same, and it is the product that ends it. Half of the pauses do not show as stops, and those last as long as before. |
| An elastic continuation without a manifest is not audited for its tasks | Weaker, and accepted. Such a job has none of its save point's tasks and trains nothing. Its successor is audited in full. |
| `simulation_3034105_open` is gone | Accepted. The seed had shifted, and `Placement.CrashesOnMachinesWithoutTheInput…` stages its case. |
| A save costs 2 calls, and a takeover 7 | Accepted. The product makes fewer calls, and the limits are the same. |
| Tallies have columns in place of shards | As strict. Outside `--weather resizes` each shard is one column. |
| "a save point is kept", "two shards keep a row", steal | Stricter. The first now also sees another job's manifest, and the others are new. |
| `remove_safeguards.py`, `cut.pml` | As strict. One edit follows its line, and the proof only gained models. |

## Other tests

| Test | Verdict |
| --- | --- |
| The planner's tests | Stricter. Two scripts and both `ManyMoves` cases must now pass. No existing case of placement, room or balance changed. |
| `test_each_model_ends_as_it_would_have[lr]`, from 1e-5 to 0.4% | Weaker, and accepted. It was an hour old and wrong, since two undisturbed runs differ by 0.04%. `Resize.EveryKindOfTableGoesOnAsIfNothingHadHappened` and the jobs of `count` remain exact. |
| `shared-etcd-fills` | Weaker, and accepted, since the product promises less. It was expected to fail. It must now pass, with the remedy named, the other program's history whole, and the job done after a compaction. |
| `night-dated-late-holds-level` has no dates in its paths | Accepted. Rows and limit are the same. With dates, the gate now refuses that night, which `Dates.RefusesRowsFromDaysAfterTheirFolder` demands. |
| `first-night-dated-late-holds-level` | Stricter. It must pass, with the same limit, and may use only the option that the refusal names. |
| `Steal.APrimaryFirstFinishesItsPartOfASavePoint` is gone | Accepted. Its rule is gone, and a demanded probe shows that a part outlasts its maker's lead. |
| `Steal.TheLeadGoesToTheBackup…` | As strict. A lead now returns after five minutes, and the test bounds that from both sides. |
| `FakeCluster::RemoveSavePoints` no longer aborts | Accepted. That guarded the fake, whose jobs can now make cuts. The simulator checks sweeps. |
| Lengths in `test_serve.py` and `test_python.py`, `infer_fuzzer.cc` | As strict. One row is now valid input, so another length is the wrong one. |
| `test_outputs.py` | Stricter. Two expected failures must pass, one of them to 1e-4 in place of 5%. |
| `DotsInAKey…`, `SharedEtcdTest`, and the scripts and cases that lost their marks | Stricter. |
| `chain_checks.py` and `test_chain.py` know resizes | As strict. A resize is spared the checks of a lost shard, and gets its own, with a forgery. Chains without one are judged as before. |
| `audit.py`, `timed_logs.py`, `plain_onnx.py`, `save_part_test.cc`, `server_test.cc`, `agent_fuzzer.cc`, `CrowdedDelegate` | As strict. They were split, moved, or follow a signature. |

## The limits that were claimed

- **A start that hangs, against one that compiles:** agreed, for any program that runs one attempt of a task at a time. If a start of ten minutes may pass, some attempt must wait that long. That the second hang costs 160 s is a choice, and `--start-timeout` states the fact.
- **A first attempt that hangs as it scores, in a task of under three steps:** not agreed. Cutting it off would only cost one restart, as it does for a start. It is now a [known issue](../docs/known-issues.md). We saw this in the code.
- **A shared etcd that is never compacted:** agreed for any program that keeps its state there, since etcd frees history only for all keys. A master that kept its state elsewhere would avoid it, so this is a limit of the design. It loses nothing, and names its remedy.
- **A ring of three under notice:** likewise a limit of the design, as [its entry](one-planner.md#when-a-whole-ring-gets-notice) says. An attempt that served while its successor copied would be quicker.
- **A placeholder among the real amounts:** agreed, since a popular price gives the same bytes. So does a profit of −1 beside positive ones, which may be a fee: under `squared`, −1 in 30% of the rows lowered the predictions from 33 to about 20, with exit code 0.
- **A placeholder in a shop of a few prices,** which now gets only a warning: agreed, since a yearly plan gives the same bytes.
- **A placeholder in over 90% of the rows:** not agreed, since the same amount is refused in half of them. With 9999 in 93%, the model predicted 9,300 for a true mean of 33, with exit code 0. Such a night is now refused (3c32caf4).

## The product

We read the changes to `core/master/safety`, `core/replica`, resizing, `forget`, the agent's `SIGCONT`, the signing of S3's requests, the master's saves and `RowsInWindow`, and found no way to a loss or a wrong model.

- **Stored data.** The new fields are 0 in older jobs, and 0 gives the old arithmetic: the share of a step is then unchanged, and the halved runs add their squares in the same order. A job of `deep` and one of `mf` that a77cfe63 had interrupted both resumed, and trained exactly their rows. So did a job of `mf` that was resized and then interrupted, under its first `--servers`.
- **A wrong guess.** The reply to a `HEAD` has no body, so we expected a wrong clock to stay uncorrected if that is the first request. It does not: a refused `HEAD` is followed by a `GET`. `train` ran against a server whose clock was an hour ahead from the start.
