#!/usr/bin/python3
"""With held-out rows in one gzip file, the two models are compared only on the file's start.

The held-out rows are in order of country. One night has the labels of the later countries on the wrong
rows. --control leaves the same held-out file uncompressed.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, report, run, said, scratch, write_csv

rng = np.random.default_rng(1)
SITE, AD = rng.normal(0, 0.3, 50), rng.normal(0, 0.8, (10, 100))


def rows(count):
    country, site, ad = (
        rng.integers(0, 10, count),
        rng.integers(0, 50, count),
        rng.integers(0, 100, count),
    )
    return dict(
        click=clicks(rng, -1.5 + SITE[site] + AD[country, ad]),
        country=country,
        site=site,
        ad=100 * country + ad,
    )


def write(path, table):
    write_csv(
        path,
        dict(
            click=table["click"],
            **{name: named(name[0], table[name]) for name in ("country", "site", "ad")},
        ),
    )


with scratch():
    held = rows(400000)
    order = np.argsort(held["country"], kind="stable")
    held = {name: values[order] for name, values in held.items()}
    path = "held.csv" if CONTROL else "held.csv.gz"
    write(path, held)
    train = [
        "train",
        "--format",
        "csv",
        "--label",
        "click",
        "--init",
        "m",
        "--out",
        "m",
        "--eval",
        path,
    ]
    write("1.csv", rows(400000))
    must(*train, "--data", "1.csv")
    before = report("m")["eval"]["logloss"]
    bad = rows(400000)
    later = np.flatnonzero(bad["country"] >= 7)
    bad["click"][later] = np.roll(bad["click"][later], 1)
    write("2.csv", bad)
    result = run(*train, "--data", "2.csv", "--no-worse")
    if result.returncode in (2, 3):
        end(0, f"the night was refused (exit {result.returncode}): {said(result)}")
    if result.returncode != 0:
        end(2, f"could not judge: exit {result.returncode}: {said(result)}")
    made = report("m")
    pair = made["gate"]["comparison"]
    end(
        1 if made["eval"]["logloss"] > 1.005 * before else 2,
        f"published under --no-worse with held-out loss {made['eval']['logloss']:.4f}, up from "
        f"{before:.4f} on the same file; the gate compared {pair['rows']} rows: "
        f"{pair['plain']['loss']:.4f} against {pair['plain']['previous_loss']:.4f}",
    )
