#!/usr/bin/python3
"""A category has subnets, such as 2001:db8:7::/48, and the caller passes an ipaddress.IPv6Network. That
can be iterated, so its 2^80 addresses were spelt as a list. It must be refused, or score as its text.

--control: the caller passes the subnet's text.
"""

import ipaddress
import resource
from pathlib import Path

import numpy as np
import rig

import nightjar

rig.begin(200)
rng = np.random.default_rng(0)
nets = rng.integers(1, 10, 20_000)
subnets = [f"2001:db8:{net}::/48" for net in nets]
rig.write_csv("logs.csv", {"subnet": subnets, "click": rig.clicks(rng, nets / 5 - 3)})
rig.must(*"train --format csv --label click --data logs.csv --out m".split())
model = nightjar.load("m")
right = model.predict({"subnet": subnets[:1]})
limit = int(Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize() + (256 << 20)
resource.setrlimit(resource.RLIMIT_AS, (limit, limit))
began = rig.clock()
try:
    got = model.predict({"subnet": [(str if rig.CONTROL else ipaddress.ip_network)(subnets[0])]})
except nightjar.Error as error:
    rig.conclude(False, f"the call was refused: {error}")
except MemoryError:
    rig.conclude(True, f"a call with one value ran out of memory after {rig.clock() - began:.0f} s")
rig.conclude(got[0] != right[0], f"it scores {got}, and the text {right}")
