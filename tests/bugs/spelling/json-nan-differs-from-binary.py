#!/usr/bin/python3
"""A category has learnt NaN as a value. The service gives a float's NaN that value in a binary
tensor, as Python does, but takes it for empty in JSON.

Kind: wrong answer
--control: the column's type is inferred.
"""

import json
import urllib.request

import numpy as np
import rig
from rig.processes import listens

rng = np.random.default_rng(1)
shop = rng.choice(["NaN", *(f"{number}.0" for number in range(9))], 20_000)
rig.write_csv("a.csv", dict(click=rig.clicks(rng, np.where(shop == "NaN", 0, -2)), shop=shop))
declared = [] if rig.CONTROL else ["--categorical", "shop"]
rig.must(*"train --data a.csv --format csv --label click --out m".split(), *declared)
port = rig.free_port()
rig.start("serve", "m", "--listen", f"127.0.0.1:{port}")
rig.until(lambda: listens(port), 60, "the service")


def score(tensor, binary=b""):
    inputs = [dict(name="shop", datatype="FP64", shape=[1], **tensor)]
    head = json.dumps(dict(inputs=inputs)).encode()
    headers = {"Inference-Header-Content-Length": len(head)} if binary else {}
    url = f"http://127.0.0.1:{port}/v2/models/m/infer"
    with urllib.request.urlopen(urllib.request.Request(url, head + binary, headers)) as reply:
        return json.load(reply)["outputs"][0]["data"][0]


as_json = score(dict(data=[np.nan]))
as_binary = score(dict(parameters=dict(binary_data_size=8)), np.array([np.nan]).tobytes())
saw = f"NaN scores {as_json:.2f} in JSON, and {as_binary:.2f} in a binary tensor"
rig.end(abs(as_json - as_binary) > 0.01, saw)
