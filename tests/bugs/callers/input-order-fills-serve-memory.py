#!/usr/bin/python3
"""One client whose inputs come in varying order must not fill `serve`'s memory.

It sends one request at a time: a user with a history of 2,000 items, once, and 300 candidates.
`serve` runs under `ulimit -d` of 1 GiB, and must answer every request.
--control: the order is fixed.
"""

import json
import random
import urllib.error
import urllib.request
from collections import Counter
from pathlib import Path

import numpy as np
import rig

rig.begin(110)
rng = np.random.default_rng(0)
USER = ["user", "country", "device", "site", "slot"]
ads = rng.integers(0, 300, 20_000)
columns = {name: rig.named(name, rng.integers(0, 30, 20_000)) for name in USER}
columns["history"] = ["|".join(map(str, items)) for items in rng.integers(0, 50_000, (20_000, 20))]
clicks = rig.clicks(rng, rng.normal(0, 0.7, 300)[ads] - 2)
rig.write_csv("logs.csv", columns | {"ad": rig.named("a", ads), "click": clicks})
rig.must(
    "train",
    *"--model deep --format csv --label click --list history:| --data logs.csv --out m".split(),
)
port = rig.free_port()
server = rig.spawn(
    [
        "prlimit",
        f"--data={1 << 30}",
        rig.NIGHTJAR,
        "serve",
        "m",
        "--threads=2",
        f"--listen=127.0.0.1:{port}",
    ]
)
rig.until(lambda: "Serving version" in server.err, 20, "serve")

random.seed(0)
answers = Counter()
for _ in range(300):
    row = {name: [name + "1"] for name in USER} | {"ad": rig.named("a", range(300))}
    row["history"] = ["|".join(map(str, random.sample(range(50_000), 2000)))]
    inputs = [
        dict(name=name, datatype="BYTES", shape=[len(data)], data=data)
        for name, data in row.items()
    ]
    if not rig.CONTROL:
        random.shuffle(inputs)
    try:
        url = f"http://127.0.0.1:{port}/v2/models/m/infer"
        answers[
            urllib.request.urlopen(url, json.dumps({"inputs": inputs}).encode(), 20).status
        ] += 1
    except urllib.error.HTTPError as error:
        answers[error.code] += 1
    except OSError:
        answers["no answer"] += 1
pages = (
    0 if server.code is not None else int(Path(f"/proc/{server.pid}/statm").read_text().split()[1])
)
rig.conclude(
    answers[200] < 300,
    f"300 requests, one at a time, got {dict(answers)}. serve holds {pages // 256} MB, and its exit code is {server.code}",
)
