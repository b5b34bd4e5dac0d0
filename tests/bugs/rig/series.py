"""A series of small `deep` jobs, most of which publish deltas, and damage to a model's parts."""

import json
import random
from pathlib import Path

from .processes import must
from .workloads import write_rows


def train_hour(model, number, *more):
    """Hour 0 has 3,000 users, and each later one 100 of those. Returns the report."""
    users = range(100 * number, 100 * number + 100) if number else range(3000)
    draw, data = random.Random(number), f"hour{number}.csv"
    visits = ((draw.getrandbits(1), f"u{user}", f"s{user % 7}") for user in [*users] * 2)
    write_rows(data, ["click", "user", "site"], visits)
    words = ["--format", "csv", "--label", "click", "--accept", "all,overlap", "--workers", 1]
    words += ["--model", "deep", "--width", 8, "--layers", 8, "--categorical", "user,site"]
    words += ["--data", data, "--init", model, "--out", model, "--json"]
    return json.loads(must("train", *words, *more).out)


def weights_files(model, report):
    """Those that the report's own job wrote, by shard."""
    return [Path(model, part["name"] + ".weights") for part in report["model"]["parts"]]


def flip_middle_bit(file):
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= 1
    file.write_bytes(data)
