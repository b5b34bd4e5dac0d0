#!/usr/bin/python3
"""A weighted series' first night after an upgrade passed with 80% of its conversions empty.

The earlier records have no weighted share of rows with a label, so the gate compared with nothing.
tests/released/weighted-outputs.tar.xz holds the model that 2f8793e8 trained with OPTIONS on the
file 4.csv that is written below.

Kind: wrong answer
--control: this release trains the first night too.
"""

import tarfile

import numpy as np
import rig
from rig.impression_logs import funnel, without

rig.begin(115)
OPTIONS = "--format csv --model deep --width 4 --layers 16 --weight w --init m --out m".split()
OPTIONS += ["--label", "click", "--label", "conversion:given=click"]
for day in 4, 5, 6:
    log = without(funnel(day, 24000), "value")
    log["w"] = np.where(log["click"], 1, 2)
    if day == 5:
        is_late = np.random.default_rng(99).random(24000) < 0.8
        log["conversion"] = np.where(is_late, np.nan, log["conversion"])
    rig.write_csv(f"{day}.csv", log)
if rig.CONTROL:
    rig.must("train", *OPTIONS, "--data", "4.csv")
else:
    with tarfile.open(f"{rig.ROOT}/tests/released/weighted-outputs.tar.xz") as archive:
        archive.extractall()
late, sound = (rig.run("train", *OPTIONS, "--data", f"{day}.csv") for day in (5, 6))
rig.conclude(
    "of the rows teach it" not in late.err or late.code == 0 or sound.code != 0,
    f"the night of late labels exited {late.code}, and the sound one {sound.code}: {late.last}",
)
