# A second reading of the changed tests of input, publishing and the gate

Several cures turned a guess into a refusal, and their authors changed the tests that had demanded the guess. A model that wrote none of those cures read each change against release 0.5.0. The rule was that a script may get the new option and nothing else, and that no limit, timing, workload or seed may be looser.

No seed, size or time limit was loosened. One change was unlisted, and is harmless: the relay in `storage_servers.py` now keeps a request's body.

## Made stricter

| Test | Weakness | Now |
| --- | --- | --- |
| `dropped-count-taken-for-click`, `random-tears-taken-for-clicks` | They accepted the only check that they tested, so they could hardly fail. | The published night must have exactly the clicks of its whole lines. |
| `test_a_replay_can_settle_what_a_night_had_left_open` | It accepted `lost-clicks`, although a true bound was enough. | It gives `--max-weight 2`, so the check stays on. |
| `test_a_resumed_job_is_not_trained_again`, for 0.1.0 and 0.2.0 | It compared only the parent. | A refusal or a warm start must leave the report as it was. |
| `test_passwords.py` | Its URLs became secrets, so nothing tested that the login of a `--param` is hidden. | `logins_test.cc` does. |

## Accepted

| Change | Reason |
| --- | --- |
| Scripts that got `--id`, `--may-be-empty`, `--max-weight`, `--secret`, `--public-param` or `--late-files` | They got nothing else. `shifted-line-refuses-night` bounds a line of 900 trials by 90, which is true of its clicks, and clicks are what the option bounds. |
| Six scripts that got an ignored column for their id, and two that got `_SUCCESS` | The column or marker is the fact that the refusal asks for. The same random numbers are drawn. |
| Scripts that got `--accept uncompared` | That does not lift `overlap`, so those that test for a false repeat can still fail. |
| `test_learning.py` and `test_parquet.py`, with `--accept lost-clicks` | They test scores and counts, and not that check. |
| Two scripts whose dates now follow the clock | The rule goes by the clock. Their empty hours lie after today, so they hold on any date. |
| `first-night-lacks-listed-share`, `partitions_test.cc`, `recurring_totals_test.cc` and the old cases of `logins_test.cc`, deleted | Their code is gone, and their inputs are now refused or never published. |
| `test_old_nights.py`, `resumed-old-job-trained-again`, `night-without-fingerprint-trained-twice` | They are weaker, since nights of 0.2.0 are no longer recognized. Each still demands that no such night is trained on top without an accept. |
| `TheHistoryOutlivesTheReport` on a web server | The restored report keeps the rollback, which the new assertion shows. |
| The late loss's tests, replaced by those of the final check | The new ones are tighter at the limit. But a worker without `--data` has lost its guard against a late divergence, as the manual says. |

## The arguments from two worlds

| Argument | Verdict |
| --- | --- |
| [Empty partitions](empty-partitions.md) | Agreed. The doubtful case is refused, which settles it anyway. A partition whose folder is absent is still seen only by `volume`, `hours` and `slices`. |
| [Row ids](row-ids.md) | Agreed for single rows and small parts. A large repeated part of totals is not undecidable, since the deleted detector found a sixth of a night. That is settled by the refusal, and a user who accepts `uncompared` for good has less protection than in 0.5.0. |
| [The overdue write](bugs/overdue-job-publishes-after-outage.md) | Agreed. The command hears the same silence in both worlds, and "unknown" is the only answer that is true in both. |
| [The late file](bugs/replay-refuses-file-late-by-one-night.md) | Agreed. The history is the same, and the default is a refusal that names the option. |
| [Torn lines](torn-lines.md) | Agreed. A tear inside the digits of a weight in the last column leaves a whole line, which no program can notice. |

## The interrupted warm start of 0.2.0

Such a job on over 1,000 files resumes, trains to its end, is refused as `uncompared`, and must be trained again. **That does break the promise that interrupted jobs resume.** The series and its models stay whole, and the lost steps can be computed again, so it costs time and no data. To publish the job unchecked would be worse, since a repeated file would be trained twice. The right cure keeps its model as a refused version, for `promote`. Until then it is a known issue, with a failing test in `test_old_nights.py`.

## A fortnight from the manual

Five series of 14 nights had about 24,000 rows a night, with a daily and a weekly rhythm. Three were in `date=/hour=` folders: CSV, Parquet, and one that 0.5.0 began. Each of those went on with 24 hourly jobs and another night. Two were plain daily files, for `lr` and `deep`. No job needed an option.

Repeated files and parts, unmounted partitions, an empty last hour, torn weighted lines, amounts as a label and short nights were all refused with their cause. Labels between 0 and 1 are rates, so amounts that are all below 1 pass. A `count` series stayed exact while its jobs were killed and `--id` was adopted, changed and dropped. No planted user id or secret reached a model's folder. The state folder's logs do keep the values that an error quotes.

Three faults were found and fixed.

- **Secrets were logged.** [That has its own page](bugs/printed-secret-stays-in-log.md).
- **Following one refusal caused another.** The manual tells some series to keep `uncompared` or `lost-clicks` in the job file, but `--accept volume` on the command line replaced that list. Those two entries now stay, as entries for single columns do. To keep every entry would change what existing job files mean.
- **A catch-up blinded the gate.** One job for seven missed hours needs `--accept volume,hours`. It was then remembered as a night, and a night with 16% of its rows passed. In a series with hourly jobs, an accepted job of up to 12 hours is now remembered as an hourly job. It still needs the accept, since [a shell expands `hour=*` to the same list](bugs/busiest-hour-refused-as-too-small.md). The price is that such a series needs the accept every night if its nights really shrink to half a day.

## Spellings, ids and repeated indices, after 8b155522

These await a second reader.

| Test | Before | Now | Why |
| --- | --- | --- | --- |
| `repeated-index-adds-up.py` | No option | `--repeats sum`, and nothing else | The guess became a refusal. |
| `test_repeats_add_up_with_a_warning_until_the_user_states_the_rule`, now `test_common_repeats_are_refused_until_the_user_states_the_rule` | The first night exits 0 and names the option | It exits 2 and names it, and passes with it. The rest is the same. | Likewise. A new test has the warning, for rare repeats. |
| `test_spellings_that_come_later_are_values_of_their_own` | After the first night, it scored `010` and `True` beside the learnt `10` and `true`, and asserted nothing of those scores | Those two must be refused then, while `4.10` and `1.50` must still score, as the second reader asked. The second night's assertions are the same. | To score them as unseen was the bug. |
| `RowId.EachValueHasOneHashHoweverItIsWritten` | `05:00:00+01:00` was a value of its own | It equals `04:00:00`, and still differs from `05:00:00` | An id's time is a moment. |
| `value-gets-one-verdict.py` | Excused strings of digits in Python | Excuses none | Stricter. |
| `binary-id-with-zero-byte-is-garbled.py` | No id began with a space | Some do, and each ends in the byte 255, so that it is no text | Stricter. |
| `test_containers.py` | | More values that must be read or refused | Stricter. |
