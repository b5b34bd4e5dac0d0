#!/usr/bin/python3
"""A series with 1,000 columns of small whole numbers trains its first night, and no other.

Each such column keeps 381 bytes of `seen_numbers`. The second job's record holds the columns three
times, for itself, its parent and the previous model, and the store refuses it. Release 3b752781
trains every night.

Kind: false refusal
--control: the same values, each after a letter.
"""

import numpy as np
import rig

COLUMNS = 1000
rig.allow_commands(170)
rng = np.random.default_rng(1)


def write(name, rows):
    values = rng.integers(0, 5, (COLUMNS, rows))
    prefix = "v" if rig.CONTROL else ""
    columns = {f"c{place}": rig.named(prefix, own) for place, own in enumerate(values)}
    rig.write_csv(name, dict(click=rig.clicks(rng, values[0] % 2 * 2.0 - 2)) | columns)
    return name


words = "train --model deep --format csv --label click --init m --out m --accept all".split()
words += ["--eval", write("test.csv", 200)]
rig.must(*words, "--data", write("mon.csv", 500))
job = rig.run(*words, "--data", write("tue.csv", 500))
if job.code != 0 and "the store takes at most" not in job.err:
    raise rig.CannotJudge(rig.said(job))
rig.end(job.code != 0, f"the second night exits {job.code}: {job.last}")
