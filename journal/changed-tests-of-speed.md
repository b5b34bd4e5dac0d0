# Second reading of the tests that save points, server threads and bytes changed

A model that had written none of it read every change to an existing test, audit and script between 69e350d6 and 1a12758a.

## The simulator

| Check | Verdict |
| --- | --- |
| "no disk is forgotten" (4a389f39) | Accepted: the check was wrong, and the master right. See below. |
| The audit runs waiting work on the weights before it judges | Accepted. It runs only what a replica has already queued, and until now that was applied at once. See below. |
| "only a lost shard is given up" allows a damaged save point | **Weakened, and restored.** Once the weather had damaged a continuation's save point, that job could give up for any cause, even if it had loaded the save point long before. The same excused a spent chain. The master must now have met the damage, too. 600 seeds of lost rings pass, and in 108 of them a damaged save point is given up. |
| "copies agree" with numbered rows | **Weakened, and restored.** Every 32nd step compared the optimizer's sums and the ids' counts, but a push with row numbers skipped that. 600 further seeds pass, 174 of them with such pushes. |
| "healthy replaced" beside a damaged save point | Accepted. It excuses all machines, workers too, which is more than it needs. But it does so only if the damage comes while a continuation loads. |
| `level_audit.h` | Accepted. In a sixth of the seeds, exports precede the settlement, so their orders cannot carry it. Orders to score are still compared there, and "model is exact" demands that those were given. The product checks that such a model's shift is 0. |
| Scenarios with save points, threads and replies that stand in | Accepted. Many seeds now take other paths. We did not check that the pinned seeds 1370, 6035912 and 1016979 still reach the bugs that they were pinned for. |
| `remove_safeguards.py` | Accepted. Only new rows are limited to one check. |

### Seed 460

The old check fails `simulate --seed 460 --elastic` at f25fb9d8, for server 4's disk of shard 2. We printed each stored state beside the trace.

| Event | In sync | Listed disks |
| --- | --- | --- |
| Epoch 8 is stored. | 2, 3 | 2, 3 |
| Epoch 10 is stored: server 4 has caught up, and server 3 has left. Commits are on hold. | 2, 4 | 2, 3, 4 |
| At 38.690 s, server 4 reports in epoch 10, with a log through entry 160. | | |
| At 38.702 s, it is killed. | | |
| Epoch 12 is stored, with 159 entries committed. The hold has ended, and server 4 has left. | 2 | 2, 4 |

So the master forgot disk 3 only after both members had worked without it, and disk 4 has those 159 entries. The old check compared the set of two with the two disks from *before* that save, and so missed that server 4 had outlived its peer. Had epochs 9 and 10 been stored one by one, it would have passed the same decisions. The new check still demands a process that is alive at the save.

### Whether the audit hides a race

An audit that empties the queues early could hide code that passes them by. We planted two such bugs. About half of the seeds have threads.

| Bug | Of 100 seeds |
| --- | --- |
| A read does not wait for the queued entries. | 26 fail "staleness bound". |
| Whoever takes the weights does not wait for them. | 6 fail "copies agree", and 2 "a save point is exact". |

## Other tests

| Test | Verdict |
| --- | --- |
| `Multiplier.*` leave out bytes | Accepted. A byte's scale cannot hold any whole numbers exactly, and `ByteMultiplierTest` demands 1e-6 on those that it can hold. Without AMX, no test runs `packed_factors.cc` any longer, and no job does. |
| `GradientsHardlyDependOn…` leaves out bytes | **Weakened, and restored in part.** Its successor compared only three threads with float32, and now compares one too. One thread and three cannot agree to 1e-5, since rows that are computed together share their scales. |
| `LearnFromCategories` adds 1/128 to the biases | Accepted. The limits are the same, and a sum of exactly 0 has no defined slope. |
| `test_old_nights.py` | Accepted. Such a job still leaves the model alone, now with exit code 3. The test that was expected to fail wanted `--accept` to keep the job's steps. `promote` keeps them instead, and the test checks that, and that the night is not trained twice. |
| `test_the_unit_of_the_weights_does_not_matter`, `test_embeddings.py` | Stricter. The first is again as in a77cfe63, and the second went from 1e-3 to 1e-6. |
| `test_refits.py` with `--keep-ratings no` | Accepted. It tests a night without its earlier ratings, which now takes that option. The default has new tests. |
| `test_continuations.py` and `tests/audit/chain.py` with `--save-every never` | Accepted, as both demand a start from the beginning. `test_save_points.py` has the loss in the export. But no audit of real processes' histories has a continuation from a save point: only the simulator's does. |
| `defaults_test.cc` | Accepted. The figures follow a new default, and twice the rows make the same caps bind. |
| Five scripts of `tests/bugs` | Accepted. They lost their open marks, and kept their limits. |
| `replay.cc`, `plain_onnx.py`, `sections_fuzzer.cc`, `spec/` | Accepted. They only gained cases, encodings and models. |

## The two worlds

These are [the last claims about local nights](local-nights.md). Each figure is one run of `lr`, in predicted over true clicks.

- **A mild outage until midnight, against a lasting fall:** agreed. The rows are the same, and no option states which it was. The cost of the choice was not in the manual, which said that an outage counts only in the day's mean. After a fall of 0.4 from 14:24 to midnight, the next day scored 0.73, and after one of 0.7, 0.56. The next job brought both to 1.00. The gate refused a fall of 1.5. The manual now states this.
- **A misdated night that leaves no hole:** agreed only where the paths have no dates. A night in `2024-09-09/` whose rows are of 2025 is not a series that took up its latest night first, and a program could refuse it. A misdated first night left the ninth day at 0.75, with exit code 0. That is [an open bug](../tests/bugs/days/first-night-dated-late-holds-level.py). With `--day` on that night, the ninth day scored 0.99. The manual's advice to roll back cannot help a first night, so it now names `--day`.
- **A night under three days ahead:** agreed. It is an ordinary order of nights, and heals within those days.

## Deleting save points

We read `cuts.cc`, `save_point_keeper.cc` and `SweepSavePoints`, and found no way to a wrong model. A sweep takes only numbers that the saved state has given out, and spares the base, the cut under way, and all that the saved state or the draft names. A continuation numbers on from its predecessor's draft, so a deposed master cannot reach its files.

One rule can cost time. A job that gives up drops a save point on any error of the master's one look, but for storage that is away. A 403, or a machine that lacks the mount, thus drops both, and the continuation trains the whole night again. For a damaged part, two servers must agree. We saw this in the code, and did not run it.

## The audit of chains

A second reader, who did not write them, read the changes of 23aa8195 to `chain_checks.py`, `checks.py` and `test_chain.py`, and accepts them. Without a save point, a continuation must still begin at step 0, and now also without a half-saved step. With one salt, the sums of marks are as before.

## The hang of a lone first start

Seed 3982 hung a lone custom worker after its second step, and failed "progress in 30 s". The master waits ten minutes there on purpose since c7f5a6f0, because a healthy worker may compile in its first three steps. That is a known issue, and the simulator ends the other hangs of that kind itself. Its rule had not followed c7f5a6f0, and now does (4c39f64b). **So the simulator excuses one more case.**

A second reader agrees that the case is no wider than the master's documented rule. The open bug's script covers only a hang before the first step, and should get this case too.
