#!/usr/bin/python3
"""A model that has learnt UUIDs in capitals scores the same ones in small letters as unseen.

iOS writes its ids in capitals, and a database's UUID type gives them back in small letters.
`predict` exits 0, and every score is wrong. The opposite change is refused.

Kind: wrong answer
--control: training has small letters, and the scored file capitals.
"""

import uuid

import numpy as np
import rig


def case():
    rng = np.random.default_rng(1)
    small = np.array([str(uuid.UUID(bytes=rng.bytes(16))) for _ in range(40)])
    learnt, respelt = (small, np.char.upper(small))[:: 1 if rig.CONTROL else -1]
    users = rng.integers(0, 40, 8000)
    rig.write_csv("night.csv", dict(click=rig.clicks(rng, users % 2 * 2 - 2), user=learnt[users]))
    rig.write_csv("scored.csv", dict(user=respelt[users]))
    rig.must(*"train --format csv --label click --data night.csv --out m".split())
    scored = rig.run("predict", "m", "--data", "scored.csv")
    if scored.code == 2 and "user" in scored.last:
        return False, f"refused: {scored.last}"
    error = abs(rig.predict("m", "scored.csv") - rig.predict("m", "night.csv")).mean()
    return error > 0, f"exit 0, and the scores are off by {error:.2f} on average"


rig.main(case)
