#!/usr/bin/python3
"""A fixed bug, as its tester described it.

WRONG ANSWER. Hourly logs lie in 2024-03-05/data_04.csv, without a column of times. Six hours pile up after
midnight, and one has lost two thirds of its clicks. The run publishes all six and exits 0. (With a column of
times, or in folders such as hh=04, all six are refused.) A nightly run always meets a new date, so it never judges single hours.

It breaks docs/reference/growing-folders.md: "a bad hour cannot hide among good ones".

--control: the files are named clicks_04.csv.
"""

import rig
from rig.followed_hours import follow, rows_held
from rig.impression_logs import deliver, impressions, without


def arrive(day, hour, shift=0.0):
    name = f"logs/2024-03-{day:02}/{'clicks' if rig.CONTROL else 'data'}_{hour:02}.csv"
    deliver(name, without(impressions(day, [hour], 3000, shift), "request", "ts"))


for hour in range(24):
    arrive(4, hour)
    if hour >= 21:
        follow().code == 0 or rig.give_up("the first day was not trained")
for hour in range(6):
    arrive(5, hour, shift=-1.2 * (hour == 4))
code, hours = follow().code, rows_held() // 3000
rig.end(hours != 29, f"the run exited {code}; 29 hours are sound, and the model has {hours}")
