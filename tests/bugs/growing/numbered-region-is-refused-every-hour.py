#!/usr/bin/python3
"""A fixed bug, as its tester described it.

FALSE REFUSAL. Under --only-new, each hour has one file from each of two regions, whose click rates
differ, as in logs/us-east-1/2024-03-05/00.csv and logs/eu-west-2/2024-03-05/00.csv. Every hour is like
the first day. Yet every run exits 3 and publishes only one region, so the other is never trained.
An earlier build trains each hour whole and exits 0.

It breaks docs/reference/growing-folders.md: a delivery is "the files of one span of time", and
"the next run trains all that has arrived".

--control: the regions' names have no digits.
"""

import rig
from rig.followed_hours import follow, rows_held
from rig.impression_logs import deliver, impressions, without

REGIONS = ("us-east", "eu-west") if rig.CONTROL else ("us-east-1", "eu-west-2")


def arrive(day, hour):
    for seed, (region, shift) in enumerate(zip(REGIONS, (0.5, -0.7), strict=True)):
        log = without(impressions(day, [hour], 2000, shift, seed), "request")
        deliver(f"logs/{region}/2024-03-{day:02}/{hour:02}.csv", log | {"region": [region] * 2000})


for hour in range(24):
    arrive(4, hour)
follow().code == 0 or rig.give_up("the first day was not trained")
codes = []
for hour in range(3):
    arrive(5, hour)
    codes.append((result := follow()).code)
rig.end(
    any(codes) or rows_held() != 27 * 4000,
    f"three sound hours exited {codes}; {rows_held() - 24 * 4000} of their 12000 rows are trained: {rig.said(result)}",
)
