#!/usr/bin/python3
"""With --epochs 2, a night whose labels are all one row late is published.

--control trains with one epoch, and the same night is refused.
"""

import numpy as np
from rig import CONTROL, clicks, end, log_loss, must, named, predict, run, said, scratch, write_csv

rng = np.random.default_rng(1)
SITE, AD, DEVICE = rng.normal(0, 0.6, 50), rng.normal(0, 0.6, 200), rng.normal(0, 0.5, 4)


def write_night(path, rows, late=0):
    site, ad, device = (rng.integers(0, len(x), rows) for x in (SITE, AD, DEVICE))
    price = np.round(rng.lognormal(0, 0.5, rows), 2)
    labels = clicks(rng, -1.5 + SITE[site] + AD[ad] + DEVICE[device] + 0.8 * np.log(price))
    write_csv(
        path,
        dict(
            click=np.roll(labels, late),
            site=named("s", site),
            ad=named("a", ad),
            device=named("d", device),
            price=price,
        ),
    )
    return labels


with scratch():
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
        "--epochs",
        1 if CONTROL else 2,
        "--l2",
        0.1,
    ]
    truth = write_night("test.csv", 50000)
    for night in range(4):
        write_night(f"night{night}.csv", 100000)
        must(*train, "--data", f"night{night}.csv")
    before = log_loss(truth, predict("m", "test.csv"))
    write_night("bad.csv", 100000, late=1)
    result = run(*train, "--data", "bad.csv")
    after = log_loss(truth, predict("m", "test.csv"))
    if result.returncode in (2, 3):
        end(0, f"the night was refused (exit {result.returncode}): {said(result)}")
    if result.returncode != 0:
        end(2, f"could not judge: exit {result.returncode}: {said(result)}")
    end(
        1,
        f"labels on the wrong rows were published with exit 0; the loss on sound rows went from "
        f"{before:.4f} to {after:.4f}",
    )
