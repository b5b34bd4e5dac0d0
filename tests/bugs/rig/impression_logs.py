"""Small logs of impressions from one planted model, and what the scripts ask about a series."""

import json
import os

import numpy as np

import rig

_planted = np.random.default_rng(0)
SITE, USER = _planted.normal(0, 0.6, 30), _planted.normal(0, 0.6, 300)


def impressions(day, hours, rows, shift=0.0, seed=0):
    """`rows` rows in each of these hours of a day in March 2024. `shift` moves their log odds."""
    hours = list(hours)
    rng, count = np.random.default_rng([day, hours[0], seed]), rows * len(hours)
    site, user = rng.integers(30, size=count), rng.integers(300, size=count)
    seconds = np.sort(np.repeat(hours, rows) * 3600 + rng.integers(3600, size=count))
    times = np.datetime64(f"2024-03-{day:02}T00:00:00") + seconds
    return {
        "click": rig.clicks(rng, -2 + shift + SITE[site] + USER[user]),
        "ts": [str(time).replace("T", " ") for time in times],
        "site": rig.named("s", site),
        "user": rig.named("u", user),
        "request": rig.named(f"r{day}-{hours[0]}-{seed}-", range(count)),
    }


def funnel(day, rows, mean=40.0):
    """A day's clicks, conversions and values. A row without a conversion has NaN as its value."""
    log = without(impressions(day, range(24), rows // 24, shift=1), "request")
    rng, count = np.random.default_rng(day), len(log["click"])
    effect = SITE[[int(name[1:]) for name in log["site"]]]
    log["conversion"] = log["click"] * (rng.random(count) < 0.3 + 0.2 * np.tanh(effect))
    amounts = rng.gamma(3, mean / 3 * np.exp(effect / 2))
    log["value"] = np.where(log["conversion"] > 0, amounts, np.nan)
    return log


def without(log, *names):
    return {name: values for name, values in log.items() if name not in names}


def rest(name):
    """Dates a file a minute back, so that --only-new does not wait to see whether it grows."""
    moment = os.stat(name).st_mtime - 60
    os.utime(name, (moment, moment))


def deliver(name, log):
    rig.write_csv(name, log)
    rest(name)


def outputs(model, log):
    """The model's predictions for these rows, as (rows, outputs)."""
    rig.write_csv("asked.csv", {name: log[name] for name in ("ts", "site", "user") if name in log})
    lines = rig.must("predict", model, "--data", "asked.csv").out.splitlines()
    return np.array([line.split() for line in lines], float)


def rows_of_series(model):
    """The rows that the current version and its ancestors have trained."""
    entries = json.loads(rig.must("versions", model, "--json").out)
    published = [entry["version"] for entry in entries if entry["state"] in ("current", "earlier")]
    total = 0
    for number in published:
        with open(f"{model}/versions/{number}.json") as file:
            total += json.load(file)["rows_trained"]
    return total


def ranked(seed, rows):
    """Rows without a time, whose ad tells their conversion and their value."""
    rng, ads = np.random.default_rng(seed), np.random.default_rng(9).normal(0, 0.5, 2000)
    site, user, ad = (rng.integers(count, size=rows) for count in (30, 300, 2000))
    click = rig.clicks(rng, -0.5 + SITE[site] + USER[user])
    return {
        "click": click,
        "conversion": click * rig.clicks(rng, -1 + ads[ad] - USER[user]),
        "value": rng.gamma(3, 15 * np.exp(ads[ad] + SITE[site] / 2)).round(2),
        "site": np.array(rig.named("s", site)),
        "user": np.array(rig.named("u", user)),
        "ad": np.array(rig.named("a", ad)),
    }
