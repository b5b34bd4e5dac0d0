# Second reading of the tests that the level table changed

A model that had not written commit 2f1ae892 read every test that it changed or deleted.

| Test | Verdict |
| --- | --- |
| Eight scripts of `tests/bugs` | Accepted. Each lost only its open mark. |
| `level_sample_test.cc`, `replay.cc`, `test_weekdays.py` | Accepted: one more argument, and a docstring. |
| `forget_level` in `endings.py` | Accepted. It removes the parent's level where that now lives. |
| `AWarmStartKeepsItsLevelThroughChanceAndFollowsARealChange` | Accepted. Three figures moved with their limits. The fourth was for weights that move under a steady click rate, which the probe now measures. By hand, three nights of 1,000 rows with many new users scored 1.00 for `lr` and 1.01 for `deep`. |
| `day_levels_test.cc` | Weakened: its successors allowed 0.04 for 0.025, and lacked a trend, nights across midnight, hourly jobs and a reversed pattern. `ExactTableFit` restores these series at 0.025, but for the reversed pattern below. |
| `hour_levels_test.cc` | Weakened: 0.04 for 0.01, and no case of chance or of office hours. `ExactTableFit` restores all three, but see below. |
| `late_change_test.cc` | No successor had a job's parts. `FollowsALateChangeOnlyBeyondChance` has them, but see below. |
| `weekday_embeddings_test.cc` | Accepted. The module is gone, and the scripts of `days` run `deep` through the same weeks. |

## Limits that are not as they were

- A reversed weekly pattern is 0.027 off after four weeks, so its limit is 0.028 and was 0.025. The cycle beside a jump at 11:00 is 0.0106 off, so its limit is 0.011 and was 0.01. Both are accepted. The fit shrinks effects and gives a day one level, and the difference is 0.2% of the clicks at most.
- Two cases demanded that hours get exactly no level. Hours now always have one, which must stay within 0.01.
- The old detector of late changes returned a size, but only its sign was used. The filter's result is the level itself, so it shrinks a change that is barely beyond chance: -0.04 for -0.055. Eight parts do not see a change in the last 3%, so that case is gone. `--level latest` has its own script for it. In a first job of `deep` with three such changes, the loss was within 0.06% of 0.5.0's.
- Three cases tested how day columns were chosen and held, and went with that code. One was a flag on 6% of every other night's rows. Such a column never joins the table. If it did, the fit would give it 0.04 of its nights' 0.1. No unit test covers the choice of the table's columns, only the scripts of `days`.
- The count of 42 kept days has no test of its own.

## The two worlds

- **A holiday on the latest day, and a rise on a first Saturday:** agreed. The rows are the same in both worlds, and the next job corrects the choice.
- **A first week:** agreed for a weekday that differs once.
- **The latest day's jobs:** agreed only in part. A fall in a day's last hour has the same rows as late clicks. A fall that has lasted ten hours has the same rows as an afternoon's outage, but is likelier to last. After a fall of 0.4 at 14:24, `lr` scored the next day at 1.25, and 0.5.0 at 1.20 with 0.24% less loss. That is a choice with a cost for one day, and the manual states it.

## The count of reasons in `test_every_label_is_judged_wherever_it_stands`

It counted the words "and the previous model's is" in all that the command printed, and demanded one for each label. One run on a busy machine printed them six times for three labels, while the refused version's record had each once. Reading the code shows the other printing. `ProgressLine` ends with the job's explanation, by design. A refused job's explanation is the text of `Refused` in `versions.cc`, which has each reason. So if a line of progress falls due just as the job ends, the reasons are printed there and again in the refusal. The old count therefore depended on timing. That run's first lines were not kept, and we did not stage it again. The test now counts within the last `worse:` line, and still demands exactly one for each label. It also checks the levels of its first night now, and runs with a module too.

## Shuffled columns are now refused before training

| Test | It demanded | It demands |
| --- | --- | --- |
| `gate/shuffled-columns-pass.py` | A refusal, or a loss at most 2% higher | A refusal |
| `test_shuffled_columns_are_refused_without_held_out_rows` | Exit 3 for `worse` | Exit 2 for `slices`, and with `--accept slices` the same as before |
