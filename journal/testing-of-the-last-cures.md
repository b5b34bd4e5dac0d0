# Testing the last two cures of 0.6.0

A model that wrote neither change used both as a user would, on logs from its own generators. Each line below is one run.

## The gate's hourly click rate

This tested [the rule](hourly-gate.md) at 18d38b9a. The logs have a folder for each hour, 60 sites and 300 ads, a daily cycle of traffic and of the click rate, a weekend, and a noise of 0.03 in log odds for each day and hour. Every third hour was first delivered with half its clicks erased at random, and in the last series every hour was. If that was published, it was rolled back. The sound hour then followed.

| Series | Start | Cycle, weekend | Rows an hour | Sound hours refused | Halved hours published |
| --- | --- | --- | --: | --: | --: |
| `deep`, Parquet, `--only-new` | A Thursday | ±0.35, +0.2 | 8,000 | 0 of 96 | 1 of 32 |
| `lr`, `--data` names each hour | Three nights | ±0.35, +0.2 | 8,000 | 0 of 72 | 0 of 24 |
| `lr`, `--only-new`, no column of times | A Thursday | ±0.35, +0.2 | 8,000 | 0 of 72 | 2 of 24 |
| `lr`, `--only-new` | Eight days in one job | ±0.6, -0.4 | 8,000 | 0 of 72 | 1 of 24 |
| `lr`, `--only-new`, a Monday | Four days in one job | ±0.6, -0.4 | 40,000 | 0 of 24 | 0 of 24 |

The four misses were early hours that should have had 195 to 418 clicks. Three lay in a series' first weekend, whose higher rate hides part of the loss. The fourth was on a Monday after a low weekend. Both causes agree with the rule's stated limits, and the manual now names the second.

As a control, the first day of the first series ran at 2f8793e8. It published Friday's 20:00 with half of its 1,447 clicks, which 18d38b9a refused.

## Levels for modules

This tested [the change](module-levels.md) at cd12a197. A module with three outputs trained Monday to Sunday, on 100,000 rows a night. Weekends had 0.3 more in the log odds of a click, 0.3 less in those of a conversion, and 0.2 more in the log of the value. Each cell is the next Monday's predicted total over the planted one.

| Module | Clicks | Conversions | Value |
| --- | --: | --: | --: |
| Without `--event-time` | 1.258 | 0.809 | 1.234 |
| With it | 1.007 | 0.981 | 1.008 |
| With it, and the module embeds the time | 1.007 | 0.983 | 1.009 |
| With it from Thursday on | 1.262 | 0.818 | 1.222 |

With the option, the quarters of that Monday lay from 0.99 to 1.02, and without it from 1.04 to 1.58. `predict` on files and on dicts, a polling scorer and `nt.serve` agreed to within 2e-7, and `evaluate` and the report gave the same calibration as those scores. A row without the time was refused by name. Data frames were not tried, since that Python had neither pandas nor pyarrow.

The last line found a fault, which all models had: a weekday that the table had never had was scored like the latest day, even a Sunday. Plain `lr`, trained from Thursday to Sunday, predicted 1.245 times Monday's counted clicks. It was cured in 64ea63c8. On the same logs, `lr` then gave 0.995, and that module 1.007, 0.976 and 1.012.
