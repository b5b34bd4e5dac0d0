"""Nights in which a few users are far more active than the rest, and `forget` on their model."""

import numpy as np

from rig import clicks, must, named, predict, run, write, write_csv, write_rows


def train_night(number, model, spell, users, keen, *more, without=(), kind="lr"):
    """The users in `keen` click far more than the others. Those in `without` have no rows."""
    effects = np.random.default_rng(1).normal(0, 0.5, users)
    effects[list(keen)] = 2.5
    rng, shares = np.random.default_rng(number), 1 / np.arange(1, users + 1) ** 1.1
    user = rng.choice(users, 30000, p=shares / shares.sum())
    site = rng.integers(0, 10, len(user))
    click = clicks(rng, -2 + effects[user] + site / 10)
    kept = ~np.isin(user, list(without))
    columns = dict(
        click=click[kept], user=list(map(spell, user[kept])), site=named("s", site[kept])
    )
    write_csv(f"{model}-{number}.csv", columns)
    words = ["--format=csv", "--label=click", "--model", kind, "--workers", 1, "--servers", 2]
    return must(
        "train", *words, "--data", f"{model}-{number}.csv", "--init", model, "--out", model, *more
    )


def scores(model, *users):
    write_rows("asked.csv", ["user", "site"], [(user, "s1") for user in users])
    return predict(model, "asked.csv")


def forget(model, *users):
    write("gone.txt", "".join(f"{user}\n" for user in users))
    return run("forget", model, "--column", "user", "--values", "gone.txt")
