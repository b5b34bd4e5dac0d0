# A module took every earlier day for Sunday

**Found by** a model acting as a tester. A module that embeds the weekday took up `--event-time` on a Thursday. Sunday's model scored Monday at 2.18.

**Cause.** Without the table, nightly jobs give all rows Sunday's feature, so its embedding was a second bias. The table took that for Sunday's effect.

**Fix.** A module's weekdays take no priors from its embeddings. That also covers a parent that had only some weekdays, and a second column of times that joins later. The week is now scored at 1.01 to 1.03. A built-in model from before the level table still gives priors. Whether an old one with `one_day` has the same fault was not tried.

**Test.** `tests/bugs/modules/module-takes-every-earlier-day-for-sunday.py`.

**Cost.** A module that had learnt its weekends well, from jobs of whole weeks, loses them from taking up the option until it next trains one.
