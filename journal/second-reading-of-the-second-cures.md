# A second reading of the second cures

A model that wrote none of the changes read the 102 existing test files that changed between 8b155522 and 29651167, and the journal's new claims that no program could tell two worlds apart. It found those claims by searching the new text. It built nothing and ran no test.

## Changed tests

Two are weaker without a sufficient reason.

| Test | What was lost | What to restore |
| --- | --- | --- |
| `test_spellings_that_come_later_are_values_of_their_own` | The cure refuses `010` and `True`. But the first night no longer scores `4.10` and `1.50` either, so a false refusal of those would pass. | Score those two after the first night. |
| `test_every_label_is_judged_wherever_it_stands` | One run printed its reasons twice, and the test now counts only the last printing. The cause was not traced, so the old test was not shown to be wrong. | The count over all output, unless the second printing proves to be intended. |

These are justified.

| Test | Why |
| --- | --- |
| `repeated-index-adds-up`, `test_common_repeats_are_refused_until_the_user_states_the_rule` | A guess became a refusal, and they got only the option and a check of the refusal. |
| `test_a_renamed_file_is_not_trained_again`, `test_a_changed_file_is_refused_until_it_is_replayed` | They demanded that a sound hour be held up. They now demand its exact rows. |
| `RowId.EachValueHasOneHashHoweverItIsWritten` | It demanded two hashes for one moment. |
| `test_a_module_whose_constructor_forks_takes_up_a_version` | It demands that the new version scores. The 2 s deadline that it lost only detected a deadlock, which still fails it. |
| `binary-id-with-zero-byte-is-garbled` | It gains ids that begin with padding. Its new last byte leaves out ids that are also text, whose padding is still cut. |
| `forgotten-value-stays-in-list-of-inputs`, which is new | It allows a refusal, except in its control. |

The rest are as strict or stricter. The old `shared-etcd-fills` survives byte for byte under its new name. The simulator's excuse for lost masters applies only to the new uneven notices.

## Claims of two worlds

Two are not settled. Each needs a known issue and a test that is expected to fail.

- **[A worker without `--data`](final-check.md#what-no-check-can-see).** The proof shows that the worker must see the final weights, but rules out only a second run. The live worker could score them before it exits. Such a job could also be refused by default, with an option to allow it.
- **[A cache that gives both old reports](bugs/stale-report-undoes-rollback.md).** It equals a restored backup only because a restore may lower the sequence number. If a restore had to publish a higher one, a running scorer could refuse every lower one.

| Claim | Verdict |
| --- | --- |
| `--no-final-check` | Agreed. The user has forbidden the check. |
| [`News` for `news`](bugs/respelt-dates-and-codes.md) | Agreed for a single value. But `True` for `true` has the same two worlds and is refused, so scoring it is a choice. |
| [A first night's daily cycle, without times](bugs/daily-cycle-without-times-sets-level-of-deep.md) | Agreed. |
| [A series' quiet first days](bugs/quiet-weekend-at-start-of-job-is-never-learnt.md) | Agreed. |
| [Faults where clicks are few, and late conversions](old-limits-of-learning.md#the-other-cases) | Agreed. The first says nothing of today's thresholds. |
| [A shuffled column of few values](bugs/shuffled-columns-pass.md) | Agreed that an ended experiment gives the same rows. The cut at eight values is a choice. |
| [`1.534` beside whole numbers](bugs/marks-of-amounts.md) | Agreed, and it is refused. |
| [A secret in any encoding, and a password as a param](stored-fields.md) | Agreed. |

## From 29651167 to 272eae73

Another model, which wrote none of these changes, read the 11 files that changed, and the listed changes that the reading above does not name. It built nothing and ran no test.

**One weakening is unjustified, and no list has it.** 3a18119a raised the rows of a part in `partial_days_test.cc` from 1,000 to 100,000. So `ACycleIsKnownFromTheSecondJobOn` and `ADriftAndLastingChangesRemain` would now pass a cure that is ten times less sensitive. The formulas, worked out apart from the program, give the same five results at 1,000 rows as at 100,000, and miss the cycle at 800. Restore 1,000.

| Test | Verdict |
| --- | --- |
| `test_a_replay_counts_the_corrected_day_once` | Justified, and stricter. The manual of 2f8793e8 promised exit code 2 and `--fewer-files` where a night's files have gone, although its test demanded 1. **But users are not told of the change,** and schedulers retry 1 and alert on 2. The changelog has nothing, and the only row in `upgrading.md` is under "From 0.4.0", without a code. Add one under "From 0.5.0". |
| `test_spellings_that_come_later_are_values_of_their_own` | The objection is met: `4.10` and `1.50` must score again. |
| `test_every_label_is_judged_wherever_it_stands` | Justified now. `ProgressLine` appends an ended job's explanation, so the old count depended on timing. That was read in the code, and not staged. |
| `test_shuffled_columns_are_refused_without_held_out_rows`, `test_no_hour_may_have_the_rate_of_another` | As strict. The first keeps its old assertion behind the accept, and the second still demands all three hours. |
| All others | As strict or stricter. They gained cases or lost an open mark or an excuse. |

The two unsettled claims above now each have a known issue and a test that is expected to fail.

**One more claim is not settled: [hashes without a key](stored-fields.md#what-stays-visible).** Whoever can score can test a guessed id. But that the folder alone is enough to score is today's design. With a key that trainers and scorers get apart from the folder, a reader of the bucket or of a backup could test nothing. That needs a new option, as the cures for sampled rows do. So it needs a known issue and a failing test too. The present ones cover only sampled rows and ratings.

| Claim | Verdict |
| --- | --- |
| [Late conversions](old-limits-of-learning.md#the-other-cases) | Agreed, for any design that sees only the logs. Late labels give the same rows as a lower true rate. |
| [A first night's conversions at 0.955](module-levels.md#is-deeps-first-night-biased) | It is a measurement, and no proof. Other seeds show no bias, and that night's rows were not kept. |
| [Totals without `--id`](row-ids.md#what-can-still-be-trained-twice) | Agreed. They are refused by default, and the accepted case has an open test. |
| A few repeated rows | Agreed that this is a cost and no proof. It stays open. |
| Nights that were never recorded | The refusal settles them. "No trace" says too much, since the weights are one. The accepted case stays open. |
| [An id that each export draws anew](row-ids.md#an-id-that-does-not-name-a-row) | Agreed. The user has stated that a new id is a new row. |

## Still to do

`partial_days_test.cc` has yet to get its 1,000 rows back, and hashes without a key have no failing test of their own.
