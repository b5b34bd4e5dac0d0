#!/usr/bin/python3
"""The logs have a device's number, and the caller passes a member of `class Device(int, Enum)`, which
prints as its name. The call must be refused, or score as the numbers do.

--control: the class is an IntEnum.
"""

import enum

import numpy as np
import rig

import nightjar

rig.begin(60)
NAMES = "DESKTOP PHONE TABLET TV"
Device = enum.IntEnum("Device", NAMES) if rig.CONTROL else enum.Enum("Device", NAMES, type=int)
rng = np.random.default_rng(0)
devices = rng.integers(1, 5, 30_000)
rig.write_csv("logs.csv", {"device": devices, "click": rig.clicks(rng, 0.7 * devices - 4)})
rig.must(*"train --format csv --label click --categorical device --data logs.csv --out m".split())
model = nightjar.load("m")
right = model.predict({"device": [1, 2, 3, 4]})
try:
    got = model.predict({"device": list(Device)})
except nightjar.Error as error:
    rig.conclude(False, f"the call was refused: {error}")
rig.conclude((got != right).any(), f"the members score {got}, and their numbers {right}")
