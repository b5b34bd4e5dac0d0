# Long histories, and rows that came newest first, gave wrong hours

**Found by** a model acting as an independent tester, at ca09daa0.

**How it showed.** Quarters of the day scored 0.91 to 1.12 under `fm`, after four weeks in order or a week of four hosts. A day in reverse gave `lr` 0.87 to 1.11.

**Cause.** All three kept file order, in which [the bias takes each hour's level](week-in-order-teaches-wrong-hours.md). Days were mixed only if there were at most 16, and hours that ran backwards counted as having no order.

**Fix.** That limit is deleted: where the sample cannot find the midnights, stretches between its places are mixed. Rounds count in either direction. By itself, that put the quarters within 4% in four runs. [Counted hours](one-ordered-day-misses-hours.md) also mend these cases.

**Cost.** The next day's loss under drifting effects, against ca09daa0, from one run each: after 28 days, `fm` +0.19% and `deep` +0.07%; after 56 days, -0.42% and -0.01%.

**Left.** From one week in order, `deep` learns only part of the weekend: it scored 0.91 to 0.96 at ca09daa0, and 0.87 to 0.91 in reverse, against 0.97 to 1.00 shuffled. Mixing the days [costs loss under drift](blurred-history-leaves-fm-stale.md).

**Test.** `tests/bugs/days/long-or-reversed-logs-teach-wrong-hours.py`, which failed without the fix.

`tests/bugs/days/deep-learns-part-of-ordered-weekend.py` shows the weekend that is left. It scored 0.94 to 0.95 in six runs, against 1.02 shuffled. That is near the script's limit, so it is open in some runs.
