#!/usr/bin/python3
"""A good campaign runs on one kind of device, and then on all. No device has an effect of its own,
and every row's chance of a click is as before. Those nights must pass the gate.

--control keeps the campaign on one device.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, named, run, said, scratch, write_csv

rng = np.random.default_rng(1)
effects = rng.normal(0, 0.35, 200)
ROWS = 100_000


def night(day, everywhere):
    device, ad = rng.integers(0, 3, ROWS), rng.integers(0, 200, ROWS)
    good = rng.random(ROWS) < (0.1 if everywhere else np.where(device == 0, 0.3, 0))
    log = dict(
        click=clicks(rng, effects[ad] - 3 + 1.5 * good),
        ad=named("a", ad),
        device=named("d", device),
        campaign=np.where(good, "sale", named("c", rng.integers(0, 10, ROWS))),
    )
    write_csv(f"d{day}.csv", log)
    job = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    return [*job, "--data", f"d{day}.csv"]


with scratch():
    for day in range(3):
        must(*night(day, everywhere=False))
    later = [run(*night(day, everywhere=not CONTROL)) for day in (3, 4, 5)]
    codes = [result.returncode for result in later]
    if not set(codes) <= {0, 3}:
        end(2, f"could not judge: exits {codes}")
    end(int(any(codes)), f"three sound nights exited {codes}: {said(later[-1])}")
