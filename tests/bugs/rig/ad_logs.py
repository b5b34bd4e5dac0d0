"""Ad logs with a planted truth: impressions, clicks, orders and their values."""

import numpy as np

import rig

MONDAY = np.datetime64("2024-09-09T00:00:00")
_WORLD = np.random.default_rng(7)
SITE, AD, AD_ORDERS = (_WORLD.normal(0, spread, 50) for spread in (0.4, 0.4, 0.3))


class Log:
    """One day's rows in the order of their times. The truth is the same on every day.

    `click_cycle` and `order_cycle` are the swings, in log odds, between an average hour and 15:00.
    """

    def __init__(
        self, day, rows, seed=0, clicks=-3.0, orders=-2.2, click_cycle=0.0, order_cycle=0.0
    ):
        self.rng = rng = np.random.default_rng([seed, day])
        seconds = np.sort(rng.integers(0, 86400, rows))
        self.hour = seconds // 3600
        self.time = (MONDAY + (seconds + 86400 * day).astype("m8[s]")).astype(str)
        self.date = self.time[0][:10]
        self.site, self.ad = rng.integers(0, 50, (2, rows))
        self.user = rng.integers(0, 1000, rows)
        wave = np.cos((self.hour - 15) * np.pi / 12)
        self.click_chance = rig.sigmoid(clicks + SITE[self.site] + AD[self.ad] + click_cycle * wave)
        self.order_chance = rig.sigmoid(orders + AD_ORDERS[self.ad] + order_cycle * wave)
        self.click = (rng.random(rows) < self.click_chance).astype(int)
        self.order = self.click * (rng.random(rows) < self.order_chance)

    def values(self, spread, mean=60):
        """Each row's log-normal order value, which is 0 without an order."""
        drawn = mean * self.rng.lognormal(-(spread**2) / 2, spread, len(self.order))
        return self.order * (drawn.round(2) + 0.01).round(2)

    def write(self, name, rows=slice(None), **labels):
        columns = dict(time=self.time, **labels)
        for column in "site", "ad", "user":
            columns[column] = rig.named(column[0], getattr(self, column))
        rig.write_csv(name, {key: np.asarray(value)[rows] for key, value in columns.items()})
        return name


def labels(*each):
    return [word for label in each for word in ("--label", label)]


def predictions(model, data, outputs):
    return rig.predict(model, data).reshape(-1, outputs)
