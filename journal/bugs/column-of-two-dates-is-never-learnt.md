# A column of two dates was never learnt

**Found by** a model acting as an independent tester, at 3b752781.

**How it showed.** A column that holds two dates, such as the start of each of two campaigns, teaches nothing. Half of the rows have `campaign_start`
2026-08-03, and the others 2026-08-27. The first are 0.8 higher in log odds. After three nights that exit 0, both get the same score: 0.77 and 1.4
times their clicks. `deep` does the same. Release 0.3.0 learnt the difference from the same files. Nothing says so.

**Cause.** src/learn/calibration/day_levels.cc. A date's only feature is its weekday. FindDayColumns takes any weekday column with one or two values
for the rows' own day, and HeldDays then keeps all gradients from both values, although the two lie side by side all night and are weeks apart. They
get no day level either, since they do not take turns. DeepBatch::FindConstantFeatures holds them too.

**Fix.** Two dates are held only if they follow each other and do not stand still, or if the column has taken turns. The job's record says so, for
`lr`, `fm` and `deep` alike. Two fixed dates that do follow each other are still held on a series' first night.

**Cost.** None measured.

**Test.** `tests/bugs/days/column-of-two-dates-is-never-learnt.py`, which fails without the fix.
