#!/usr/bin/python3
"""A fixed bug, as its tester described it.

WRONG ANSWER. Under --only-new, three hours lose half their clicks, and the gate refuses each of
them. The operator mends the first. The next run publishes all three and exits 0, although two are as
bad as when they were refused and nobody gave --accept. The model then predicts about 0.7 of the
next day's clicks. Once the second hour is mended too, it counts as a changed file, and every run
exits 2.

It breaks the promise of docs/reference/growing-folders.md that a refused hour "cannot pass the gate
among good ones", and that each run exits 2 or 3 until its files are mended, removed or accepted.

--control mends nothing."""

from rig import CONTROL, end, give_up
from rig.cron_hours import cron, predicted_over_true, published_files, write_hour

for hour in range(24):
    write_hour(hour)
if cron().code != 0:
    give_up("the first day was not trained")
bad = []
for hour in 24, 25, 26:
    bad.append(write_hour(hour, click_share=0.5).absolute())
    if cron().code not in (2, 3):
        give_up(f"hour {hour} was not refused")
if not CONTROL:
    write_hour(24)
    del bad[0]
result = cron()
passed = published_files() & set(bad)
end(
    bool(passed),
    f"the run exited {result.code} and published {len(passed)} of the {len(bad)} refused hours that "
    f"nobody had mended; the model predicts {predicted_over_true():.2f} of a sound day's clicks",
)
