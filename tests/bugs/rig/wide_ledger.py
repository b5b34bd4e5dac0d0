"""A `deep` job whose level cells fill shard 0's ledger, at 48 bytes for each cell, split and output."""

import datetime

import numpy as np

import rig

ROWS, DAYS, OUTPUTS = 3_000_000, 60, 6


def command(days):
    """Writes shuffled logs of so many dates, without a time of day. Returns the words that train them."""
    rng = np.random.default_rng(1)
    dates = np.array([str(datetime.date(2024, 1, 1) + datetime.timedelta(n)) for n in range(DAYS)])
    day = rng.integers(0, days, ROWS)
    columns = {f"y{n}": (rng.random(ROWS) < 0.2).astype(int) for n in range(OUTPUTS)}
    columns["date"] = dates[day]
    # Eight campaigns and eight creatives run at a time, and they change every 20 days.
    columns["campaign"] = rig.named("c", rng.integers(0, 8, ROWS) + 8 * (day // 20))
    columns["creative"] = rig.named("r", rng.integers(0, 8, ROWS) + 8 * (day // 20))
    rig.write_csv("logs.csv", columns)
    labels = [word for n in range(OUTPUTS) for word in ("--label", f"y{n}")]
    words = [
        "train",
        "--model",
        "deep",
        "--format",
        "csv",
        "--data",
        "logs.csv",
        "--event-time",
        "date",
    ]
    shape = ["--layers", 8, "--width", 4, "--workers", 48, "--threads", 1, "--accept", "all"]
    return [*words, *labels, *shape, "--out", "model", "--state", "state"]


def status():
    return rig.ask_status(rig.ENV, "--state", "state") or {}
