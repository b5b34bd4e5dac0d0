#!/usr/bin/python3
"""Release 0.2.0 must score a new model rightly, or refuse it.

It reads format versions 1 and 2, and ignores fields that it does not know. So a list in a [[matrix]]
table, an fm that has gained a 65th column, durations and respelt values need version 3, and other
models must keep version 2. --control has no table, and stays at 64 columns.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, report, scratch, write_csv

CSV = ["--format", "csv", "--label", "click"]
ROWS = 30000
rng = np.random.default_rng(1)


def version(model):
    return report(model)["model"]["version"]


with scratch():
    site, tag = rng.integers(0, 50, ROWS), rng.integers(0, 300, ROWS)
    labels = clicks(rng, -1.5 + rng.normal(0, 0.6, 50)[site] + rng.normal(0, 0.8, 300)[tag])
    write_csv("tags.csv", dict(click=labels, site=named("s", site), tags=named("t", tag)))
    with open("job.toml", "w") as file:
        file.write('list = "tags:;"\n')
        for name in [] if CONTROL else ["site", "tags"]:
            file.write(f'[[matrix]]\nname = "{name}"\ncolumns = ["{name}"]\nsize = 100_000\n')
    must("train", "job.toml", *CSV, "--data", "tags.csv", "--out", "lr")
    found = {"a list": (version("lr"), 4)}  # Its items count once.

    for night, others in enumerate((62, 62 if CONTROL else 63)):
        a, b = rng.integers(0, 6, (2, ROWS))
        noise = {f"c{i}": named("v", rng.integers(0, 3, ROWS)) for i in range(others)}
        labels = clicks(rng, np.where((a + b) % 2, 1.5, -1.5))
        write_csv(f"{night}.csv", dict(click=labels, a=named("a", a), b=named("b", b), **noise))
        must(
            "train", *CSV, "--model", "fm", "--data", f"{night}.csv", "--init", "fm", "--out", "fm"
        )

        found[f"fm with {others + 2} columns"] = version("fm"), 2 if others == 62 else 3

    write_csv("2.csv", dict(click=labels, a=named("a", a), b=named("b", b)))
    must(
        "train",
        *CSV,
        "--model",
        "fm",
        "--data",
        "2.csv",
        "--init",
        "fm",
        "--out",
        "narrow",
        "--accept",
        "columns,worse",
    )
    found["fm that is narrow again"] = version("narrow"), 2

    for name, texts, wanted in [
        ("plain", ["x7.5", "8", "y"], 2),
        ("literals", ["7.50", "x", "y"], 3),
        ("durations", [f"0 days 00:{minute:02}:24" for minute in range(60)], 3),
    ]:
        write_csv(f"{name}.csv", dict(click=labels, site=site, value=rng.choice(texts, ROWS)))
        declared = ["--categorical", "value"] * (name != "durations")
        must("train", *CSV, *declared, "--data", f"{name}.csv", "--out", name)
        found[name] = version(name), wanted

    wrong = [f"{name} has version {got}" for name, (got, wanted) in found.items() if got != wanted]
    end(int(bool(wrong)), "; ".join(wrong) or "only the models that need it have version 3")
