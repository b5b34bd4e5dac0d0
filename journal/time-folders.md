# Folders of times, and requests that have none

**The problem.** A model acting as a tester trained two nights in `date=/hour=` folders whose rows also had a timestamp. It then scored the same rows as a request, which has the timestamp but no folder. They scored 0.8 times the file's at midnight, and 1.4 times at noon.
The folder and the timestamp's hour had divided the daily cycle between them, and a missing folder scores as its [average](unseen-values.md). `eval` and the gate read the folders, so both saw a calibrated model. A `date=` folder in a history does the same to the weekdays.

## Options

| Option | Verdict |
| --- | --- |
| Refuse every request that lacks a folder | Simplest, but the manual promises that scored rows need none, and most callers already send the time. |
| Fill the folder in from the timestamp | Needs the zone and the folder's spelling in the model, and a new step in each of the readers and in every scorer that users wrote from the export. Not built. |
| Keep the column, and mark it `passing` | One line, but samples ignore that mark, so levels could be fitted to values that training never saw. The metadata would still ask for it. Not built. |
| Drop the folder whenever there is a timestamp | A signup time would cost the whole daily cycle. |
| **Drop the folder if the sample shows that a field keeps step with it** | No scorer changes, and the model is the one that `--ignore hour` gives. |

## The rule

A field keeps step with a folder if, in over three quarters of the rows, their difference lies within two hours of the clock, or within 24 hours for a date. Where that window lies is free, so zones do not matter. An unrelated time reaches a twelfth. A field of whole hours must have one exact difference, over three hours or more.

- **A folder that the user names** stays, since a cross needs it. It is then required, so a request without it is refused.
- **A folder that a field repeats in part** stays, and is required too. See below.
- **A folder that no field repeats** stays optional. A request without it gets the mean over the day, which is the right answer to what it gave. The commands, `serve` and Python say so once. The C library has no log.
- **Custom and PyTorch models** have no averages, so a missing folder gave them a feature that was never trained. They now require it, unless its values are dates, which are new in any request.
- **An old model** scores as before. Its series drops the folder on the next night, and the gate does not count that as a lost column.

## A field that agrees in part

The first rule had a cliff. With 40% of the rows three to eight hours late, or without a time, the folder stayed optional. The two columns still shared the daily cycle, so a request was skewed, with only a warning.

| Option | Verdict |
| --- | --- |
| Lower the three quarters | It moves the cliff. And where the field is another time, such as a session's start, the folder is the better clock and should not go. |
| Require every folder that stays | A request beside an unrelated signup time gets the right average today, and would be refused. |
| **Require the folder whenever the field tells something of it** | The refusal names `--ignore hour`, so the user says which time counts. |

The test compares the differences of the two times, by hour or by weekday, with those that the two columns would give if they were unrelated. They are related if over a tenth of the rows lie in excess, plus two and a half times what chance gives. A constant, or one large folder, has no excess.
A series that has left the folder out keeps it out on such a night. Otherwise one outage of the log pipeline would make the next model refuse every caller.

## What it gains

One run of a series with 288,000 rows a night, whose first four nights were trained by 0.5.0. The figures are mean scores of a later day over its true chances, at midnight and at noon.

| | `lr`, file | `lr`, request | `deep`, file | `deep`, request |
| --- | --: | --: | --: | --: |
| The fourth night, with the folder | 1.07, 1.14 | 0.81, 1.48 | 0.91, 1.10 | 0.81, 1.43 |
| The fifth, without it | 0.94, 0.99 | the same | 1.00, 0.98 | the same |
| The sixth | 1.00, 0.94 | the same | 0.99, 0.91 | the same |

We had feared that an old series would need several nights to move the folder's share to the timestamp. One was enough, and the gate passed it. An hour at noon has only about 400 clicks a night, so 5% is chance.

**Tests.** `tests/cluster/test_requests.py`, and `tests/bugs/serving/request-without-hour-folder-is-skewed.py`.

## The finer rules

The manual states the rules that a user needs. These complete them.

A request to a served model has no folder, so folders of dates and hours have rules of their own:

| The case | Is the folder a feature? | Must a scored row give it? |
| --- | --- | --- |
| A field gives the same time, in any zone. For example, `hour=18/` holds rows whose `ts` is `2027-01-31 18:30:00`. | No. The model learns the hour from `ts` alone. | No. |
| The same, but you name the folder in an option or a cross. | Yes. | Yes. |
| A field gives that time only in part. For example, over a quarter of the rows came late or have no time, or a field `local_hour` is in several zones. | Yes, unless an earlier night of the series has left it out. | Yes. To avoid that, train with `--ignore hour`. |
| No field gives that time. | Yes. | No. A row without it scores as at an average time, and every scorer but the C library warns once. |

A custom or PyTorch model has no such average, so its scored rows need every folder that is a feature. They may leave out a date, unless the job had `--event-time`.
