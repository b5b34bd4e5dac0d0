# A gzipped history taught no weekdays

**Found by** a model acting as an independent tester, at 3b752781.

**How it showed.** Three weeks of logs in one .csv.gz teach no weekdays, under `deep` and under `lr`. The rows are in order and have a timestamp.
Weekends click half as much again. Default settings, no fault, exit 0. Both models then score Monday to Friday 16% too high, and weekends 26% too low,
on the very rows that they were trained on. Without gzip each day is within 7%. Release 0.3.0's `lr` does the same.

**Cause.** src/data/input/plan/survey.cc, SampleText and SampleRows, read only the first MiB of an archive. That shows Monday and Tuesday, so
NoteWeekdays puts the other five days in `unseen_weekdays`, and training itself reads them all as Tuesday. FindDayColumns
(src/learn/calibration/day_levels.cc) also takes the history for one night, and holds its weekday.

**Fix.** `SurveyInput` now indexes the sampled archives before it samples, so the sample spans each of them.

**Cost.** A pass over up to 32 archives before the job starts: see [true samples](../true-samples.md).

**Test.** `tests/bugs/samples/gzipped-history-learns-no-weekdays.py`, which fails without the fix.
