# A second reading of the tests that the first cures changed

The reader is a model, and wrote none of these changes. It only read: it built nothing and ran no test. It read each change from 436fdfd3 to fd21c60c to a test that existed at the start, and the reasons in the `changed-tests-of-*.md` files of [callers](changed-tests-of-callers.md), [links](changed-tests-of-links.md), [modules](changed-tests-of-modules.md), [notices](changed-tests-of-notices.md), [saving](changed-tests-of-saving.md) and [witnesses](changed-tests-of-witnesses.md). It did not judge removed `# Open` marks, rewritten descriptions, or new tests. A star marks a change that those files do not mention.

## Weaker without cause, and since undone

| Test | What was lost | Now |
| --- | --- | --- |
| `drain-loses-cancelled-job`, `suspended-job-loses-machine-after-machine` | After failures under load, their limits of 40 and 50 s became one more row every 25 s. A job that crawled would pass. | Both files are as before (1f91ab7c). The first reserves more cores. |
| The simulator's "only a lost shard is given up" * | A fallback skipped it, so a resized job could give up for no cause. | It covers fallbacks (7f5f5ddd). |
| The simulator's "healthy replaced" * | Damage to a resize's save point turned it off, even after the job had opened. | Only before it has opened (7f5f5ddd). |

## The rest

| Test | Verdict | Why |
| --- | --- | --- |
| `ThinLink.AJoinerCatchesUpWithFewWorkers` | **Weaker**, justified | It failed, and went from 2 workers to 1. [Probation](probation.md) gives that promise up on purpose. The new case for 2 workers demands speed, and all replicas only after the link heals. |
| `slowest-joiner-never-catches-up` | The same, but the product does **worse** | By its author's count it holds in about half of its runs, down from 17 of 20. It is still marked as open. |
| `test_module_levels.py`, `Timed` | **Weaker**, justified | Levels beside raw numbers are now refused, and both refusals are tested. The rows and limits are the same. |
| `weekday-from-a-number-gets-stale-levels`, `wide-vector-throws-levels-of-module` (both newer than the start) | **Weaker**, justified | They accept that refusal. The second one's control has a `Vector` too, so it is refused as well, and controls nothing. |
| "Healthy replaced" after a fallback * | **Weaker**, with a reason | The old job's processes have ended. But all machines stay excused for the rest of that seed, which is wider than needed. |
| `--weather resizes` | Stricter on the whole | It has two more faults, a new check, and agents that delete old replicas. The branch that loses a ring or withdraws the request falls from a third of resizes to a quarter. * |
| `--damage tight-room` | As strict, on another workload | Shards report their planned size. The oracle's new bound on disks is far from binding there. |
| Seeds 8030474 and 8702314 | Stricter | They must pass. The record shows only the second failing without the cure, so the first may pass because its run changed. |
| No demand for progress despite damage, with two jobs or spread replicas under notice * | As strict | Only the new runs with notices reach that exception. |
| `old-agents-crash-on-two-labels`, `old-agents-let-night-be-trained-twice` | Stricter | They demand a refusal that names each agent. By default the old agents are this program with a lower version, so a real old release is not tested. |
| `new-secret-leaks-replicas` | As strict | A guess became a refusal, and it got `--fresh` and nothing else. |
| `test_wrong_arguments_change_nothing` | As strict | The moved call demands the same message, and a failed job. |
| `RefusesARecordOfAnUnknownVersion` | As strict | Version 3 is now known. It uses 99, and so no longer tries the very next one. |
| Seven scripts in `saving`, `draining-master-leaves-at-once`, `LoansComeToRestInAnyCluster`, `HasDamagedBase` | Stricter | Each keeps its old demand, and adds one or drops an excuse. |
| Four unit tests, the agent's fuzzer, the reference replay, the fake cluster and the simulator's hosts * | As strict | They follow changed interfaces. |
| `spec`, the CMake lists and all other changed test files | As strict or stricter | They only gain cases, models or comments. |

No test file was deleted or renamed.
