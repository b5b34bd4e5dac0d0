#!/usr/bin/python3
"""A model is trained from nothing on the last 14 days. Region north closes, and its partitions are empty from then
on. Once the job says that they may be, the next nights must pass.

--control: north goes on.
"""

import numpy as np
import rig

rng = np.random.default_rng(1)


def case():
    for day in range(10, 29):
        for region in ["north", "south"]:
            name = f"logs/dt=2026-03-{day}/region={region}/rows.csv"
            if region == "north" and day > 23 and not rig.CONTROL:
                rig.write(name, "")
                continue
            rows = [(int(rng.random() < 0.2), f"{region}{day}-{n}") for n in range(300)]
            rig.write_rows(name, ["click", "row"], rows)
    codes = {}
    for last in range(23, 29):
        data = [f"--data=logs/dt=2026-03-{day}" for day in range(last - 13, last + 1)]
        words = ["train", *data, "--format=csv", "--label=click", "--model=count", "--out=m"]
        words += ["--may-be-empty=region=north"]
        if last <= 24:
            rig.must(*words, *["--accept=empty-folder"] * (last == 24))
            continue
        job = rig.run(*words)
        codes[last] = job.code
    return any(codes.values()), f"after the accepted night: {codes}: {rig.last_line(job.err)}"


rig.main(case)
