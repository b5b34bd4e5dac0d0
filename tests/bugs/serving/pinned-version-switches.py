#!/usr/bin/python3
"""A server pins MODEL/versions/1.json and polls. The folder is then removed and trained anew.
--control trains on into the same folder instead."""

import shutil
import sys
import time

from rig.case_rig import CONTROL, PACKAGE, main, night

sys.path.insert(0, PACKAGE)
import nightjar


def case(r):
    days = r.nights(2)
    r.must(*night(days[0], "m"))
    model = nightjar.load(r.path("m", "versions", "1.json"), poll_seconds=0.1)
    before = model.predict(r.test)
    if not CONTROL:
        shutil.rmtree(r.path("m"))
    r.must(*night(days[1], "m"))
    time.sleep(1.5)
    after = model.predict(r.test)
    changed = int((before != after).sum())
    return changed > 0, (
        f"the pinned model says version {model.version}; {changed} of {len(after)} predictions changed, "
        f"by up to {abs(before - after).max():.3f}"
    )


main(case)
