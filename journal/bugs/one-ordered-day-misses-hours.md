# One day in time order gave wrong hours

**Found by** a model, while it checked the order of histories. With default options, `lr` scored three hours of its own training day 14% off. Shuffled, they were within 3%.

**Cause.** A step held one hour, and [the bias takes each step's level](../centring.md). Only input whose hours went round more than once was [blurred](../true-samples.md#the-order-of-a-history).

**Fix.** That threshold is deleted.

Predicted over true clicks for each three hours of the next day, with 300 campaigns and 20,000 users. One run each:

| Night | `lr` before | After | Its loss | `fm` before | After | Its loss |
| --- | --- | --- | --: | --- | --- | --: |
| 600,000 rows | 0.94 to 1.13 | 0.94 to 1.05 | -0.11% | 0.91 to 1.15 | 0.94 to 1.05 | -0.14% |
| Effects keep 0.99 an hour | 0.88 to 1.25 | 0.92 to 1.03 | -0.32% | 0.90 to 1.10 | 0.92 to 1.04 | -0.10% |
| They keep 0.95 | 0.89 to 1.15 | 0.91 to 1.04 | -0.12% | 0.93 to 1.09 | 0.91 to 1.03 | +0.61% |
| They are all new from 18:00 | 0.91 to 1.11 | 0.93 to 1.03 | -0.05% | 0.89 to 1.14 | 0.94 to 1.05 | -0.17% |
| 3 million rows | 0.90 to 1.19 | 0.96 to 1.04 | -0.14% | 0.89 to 1.15 | 0.96 to 1.05 | -0.24% |

**Cost.** `fm` lost 0.6% under the fastest drift. A split now reads up to 16 places.
On 24 hourly files of a million rows, `lr` took 2.30 s (2.25 to 2.49) against 2.24 s (2.20 to 2.42) at bb927ef7. In gzip it took 3.05 s (2.96 to 3.32) against 2.79 s (2.68 to 3.08). The two jobs together took 48% more CPU time. That is from three alternating runs on 32 cores, and includes all other changes up to 4dce4143.

**Second fix.** Hours were still 5 to 10% off, since gradients compare only those that share a step. They are now measured, as the level is. Each step adds its weight by hour and label to the ledgers' counters, the level sample gives each hour's predicted clicks, and the difference becomes a day level. It shrinks by the share that chance explains, and is at most 0.3. A warm start takes only its share of the series' rows. Input in no order of time is untouched.

The sample alone would not do: by our estimate its own clicks leave 2% of noise even after smoothing. The script's worst three hours are now 1.5 to 1.6% off, in three runs. Over a week of 300,000 rows a night, whose hours were sound before, the loss of `lr` and `fm` fell by under 0.01%. Each step carries 384 bytes more to each shard.

**Test.** `tests/bugs/days/one-ordered-day-misses-hours.py`, which allows 3%.
