#!/usr/bin/python3
"""A server pins MODEL/versions/1.json and polls. The folder is then removed and trained anew.
--control trains on into the same folder instead."""

import shutil
import time

import rig
from rig import CONTROL, main, night

import nightjar


def case():
    days = rig.nights(2)
    rig.must(*night(days[0], "m"))
    model = nightjar.load(rig.path("m", "versions", "1.json"), poll_seconds=0.1)
    before = model.predict(rig.path("gen/test"))
    if not CONTROL:
        shutil.rmtree(rig.path("m"))
    rig.must(*night(days[1], "m"))
    time.sleep(1.5)
    after = model.predict(rig.path("gen/test"))
    changed = int((before != after).sum())
    return changed > 0, (
        f"the pinned model says version {model.version}; {changed} of {len(after)} predictions changed, "
        f"by up to {abs(before - after).max():.3f}"
    )


main(case)
