#!/usr/bin/python3
"""A column has a few hexadecimal ids. One reads as a number with an exponent, and two as multiples
of 8. The night must not be refused for ids that a float has rounded.

Kind: false refusal
--control: no id reads as a number with an exponent.
"""

import numpy as np
import rig

rng = np.random.default_rng(1)
ids = ["68fd1e64", "25c83c98", "77197608", "40000008", "1234f012" if rig.CONTROL else "1234e012"]
site = rng.integers(0, len(ids), 3000)
rig.write_csv("a.csv", dict(click=rig.clicks(rng, site / 3 - 2), site=np.array(ids)[site]))
job = rig.run(*"train --data a.csv --format csv --label click --out m".split())
if job.code != 0 and "lost digits" not in job.err:
    rig.give_up(rig.said(job))
rig.end(job.code != 0, f"exit {job.code}: {job.last}")
