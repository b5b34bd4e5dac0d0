# `deep` learnt no hours from a gzipped night

**Found by** a model acting as an independent tester, at 3b752781.

**How it showed.** `deep` learns no daily cycle from a gzipped night whose hours are whole numbers. The night is one .csv.gz in order of time, with
hours from 0 to 23. Default settings, no fault, exit 0. The model predicts 15% too many clicks for the night, and 50% too many at noon. The same rows
without gzip are within 1% for the night and 6% by the hour, and `lr` is calibrated on both. This is deep-forgets-numbered-hours, with another
trigger.

**Cause.** src/data/input/plan/input_order.cc, HasTimeOfDay and TellsHour, want 18 different hours in the survey's sample. That sample has only the
first MiB of each archive, so it shows an hour or two. PlanLevel (src/learn/models/deep/kind.cc) then plans no calibration, and WouldForgetHours no
mixing. IsGrouped samples later, through the restart points. It does find the hours, and so keeps the order.

**Fix.** `SurveyInput` now indexes the sampled archives before it samples, so the sample spans each of them. `FindHourColumns` gives `HasTimeOfDay`
and `IsGrouped` one answer, from the survey's places and the 61 of the order together. An empty value no longer disqualifies a column of hours.

**Cost.** A pass over up to 32 archives before the job starts: see [true samples](../true-samples.md).

**Test.** `tests/bugs/samples/deep-forgets-hours-in-gzip.py`, which fails without the fix.
