# A small week in time order gave `fm` and `deep` wrong hours

**Found by** a model, with the general check of packings. Parts of the day scored 25 to 35% off.

**Cause.** A step held a few neighbouring hours, and the biases took its level. Blurring across days had been [taken back](blurred-history-leaves-fm-stale.md) for these models.

**Fix.** The sample of the order shows about where each day begins, and each day is mixed by itself. `fm` keeps its last 64th in order. With a sixteenth its hours were 10% off, and with none its level was up to 14% low. `deep` keeps none, since a quarter in order left its hours 10% off.

Predicted over true clicks for each three hours of the next day, after a week of 500,000 rows. One run each:

| Campaigns' effects | `fm` before | After | Its loss | `deep` before | After | Its loss |
| --- | --- | --- | --: | --- | --- | --: |
| Steady | 0.89 to 1.02 | 1.00 to 1.05 | -0.27% | 0.92 to 1.05 | 1.01 to 1.04 | -0.08% |
| Keep 0.995 an hour | 0.85 to 0.97 | 0.94 to 1.02 | -0.20% | 0.88 to 1.05 | 0.94 to 1.02 | -0.09% |
| Keep 0.97 | 1.00 to 1.10 | 1.02 to 1.07 | +0.20% | 0.98 to 1.05 | 0.99 to 1.04 | -0.34% |
| All new for the last 18 hours | 0.95 to 1.07 | 0.97 to 1.07 | +0.12% | 0.98 to 1.07 | 0.99 to 1.10 | +0.04% |

**Cost.** Under drift, `fm` loses up to 0.2%.

**Left.** The sample's 61 places cannot find the days of over about two weeks, which [kept file order at first](long-or-reversed-logs-teach-wrong-hours.md). A whole weekday can still be some percent off, since a week shows it once.

**Test.** `tests/bugs/days/week-in-order-teaches-wrong-hours.py`, which failed without the fix. It allows 10%, and six runs were within 3%.
