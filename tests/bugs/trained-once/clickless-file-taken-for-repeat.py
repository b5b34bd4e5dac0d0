#!/usr/bin/python3
"""Sites and apps each write a small file a night, with a row for each of their slots. Only the sites log a page and,
rarely, a coupon. One site has no click on two nights, and a coupon on the second. All its pages are new, but its
file is refused as a repeat.

--control: it has no coupon on either night.
"""

import numpy as np
import rig

SLOTS = 50
rng = np.random.default_rng(1)


def case():
    for night in range(2):
        for host in range(8):
            clicks = (rng.random(SLOTS) < (0.1 if host else 0)).astype(int)
            columns = {"click": clicks, "slot": rig.named(f"h{host}s", range(SLOTS))}
            columns["screen" if host % 2 else "page"] = rig.named("p", rng.integers(0, 200, SLOTS))
            if host % 2 == 0:
                has_coupon = host > 0 or (night == 1 and not rig.CONTROL)
                columns["coupon"] = ["spring" * has_coupon] + [""] * (SLOTS - 1)
            rig.write_csv(f"night{night}/{host}.csv", columns)
        words = ["--format=csv", "--label=click", "--model=count", "--init=m", "--out=m"]
        job = rig.run("train", f"--data=night{night}", *words, "--accept=uncompared")
        if job.code != 0 and "already holds rows" not in job.err:
            rig.give_up(rig.said(job))
    return job.code != 0, f"the second night exits {job.code}: {job.last}"


rig.main(case)
