# A blurred history left `fm` stale

**Found by** a model acting as an independent tester, in the fix d1b9af60.

**How it showed.** After a week in which the values' effects drift, `fm`'s loss on the next day was 5% above `lr`'s.

**Cause.** `PlanBlurred` mixed days, so the factors took the drift for each weekday's taste. The next day has the weekday of the oldest.

**Fix.** `fm` and `deep` [keep a dated history's days apart](week-in-order-teaches-wrong-hours.md). Letting rows come a day early still left 1.3 to 2.6%.

**Test.** `tests/bugs/days/blurred-history-leaves-fm-stale.py`, which fails without the fix.
