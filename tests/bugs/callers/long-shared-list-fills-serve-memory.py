#!/usr/bin/python3
"""One request of 600 KB sends a list of 100,000 items once, for 100 candidates. `serve` must not
need hundreds of megabytes to copy that list for every row.
--control: the list has 100 items.
"""

import json
import re
import urllib.request
from pathlib import Path

import numpy as np
import rig

rig.begin(120)
rng = np.random.default_rng(0)
ads = rng.integers(0, 300, 20_000)
history = ["|".join(map(str, items)) for items in rng.integers(0, 50_000, (20_000, 5))]
clicks = rig.clicks(rng, rng.normal(0, 0.7, 300)[ads] - 2)
rig.write_csv("logs.csv", {"history": history, "ad": rig.named("a", ads), "click": clicks})
rig.must(
    "train",
    *"--model deep --format csv --label click --list history:| --data logs.csv --out m".split(),
)
port = rig.free_port()
server = rig.start("serve", "m", "--threads=1", f"--listen=127.0.0.1:{port}")
rig.until(lambda: "Serving version" in server.err, 20, "serve")

row = {
    "history": ["|".join(map(str, range(100 if rig.CONTROL else 100_000)))],
    "ad": rig.named("a", ads[:100]),
}
inputs = [
    dict(name=name, datatype="BYTES", shape=[len(data)], data=data) for name, data in row.items()
]
url = f"http://127.0.0.1:{port}/v2/models/m/infer"
urllib.request.urlopen(url, json.dumps({"inputs": inputs}).encode(), 100)
peak = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{server.pid}/status").read_text())[1]) >> 10
rig.conclude(peak > 200, f"serve took {peak} MB")
