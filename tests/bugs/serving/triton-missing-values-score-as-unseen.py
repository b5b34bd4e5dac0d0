#!/usr/bin/python3
"""The protocol's tensors have no null, and `serve` lists every input as BYTES. So tritonclient and
kserve pass each element of an array through str(): a data frame's missing value arrives as "nan",
"None" or "<NA>". In a category or a list whose logs had empty fields, that scores as an unseen value,
with status 200. The same frame scores as missing in nightjar.load(), as serving.md promises for NaN.

Kind: silent wrong score
Outside: github.com/triton-inference-server/client, src/python/library/tritonclient/utils/__init__.py
  (serialize_byte_tensor); github.com/kserve/kserve, python/kserve/kserve/protocol/infer_type.py.
  This script builds the same bytes, so that it needs neither. tritonclient 2.46 gave the same scores.
Cause: TensorScorer::PredictColumns (src/serving/service/tensor_scorer.cc) passes such texts on as they are.
--control: the caller fills missing values with "".
"""

import json
import random
import struct
import urllib.error
import urllib.request

import rig

rig.begin(120)
draw, rows = random.Random(1), []
for _ in range(30_000):
    segment = draw.choice(["a", "b", "c", ""])
    rows.append(
        [int(draw.random() < (0.05 if segment else 0.45)), f"s{draw.randrange(20)}", segment]
    )
rig.write_rows("day.csv", ["click", "site", "segment"], rows)
rig.must("train", "--data", "day.csv", "--format", "csv", "--label", "click", "--out", "m")
rig.write_rows("ask.csv", ["site", "segment"], [["s1", ""]])
right = rig.predict("m", "ask.csv")[0]
port = rig.free_port()
server = rig.start("serve", "m", "--listen", f"127.0.0.1:{port}")
rig.until(lambda: "Serving" in server.err, 20, "the server")


def score(**columns):
    blobs = [struct.pack("<I", len(str(value))) + str(value).encode() for value in columns.values()]
    inputs = [
        {
            "name": name,
            "shape": [1],
            "datatype": "BYTES",
            "parameters": {"binary_data_size": len(blob)},
        }
        for name, blob in zip(columns, blobs, strict=True)
    ]
    head = json.dumps({"inputs": inputs}).encode()
    url = f"http://127.0.0.1:{port}/v2/models/m/infer"
    request = urllib.request.Request(
        url, head + b"".join(blobs), {"Inference-Header-Content-Length": len(head)}
    )
    try:
        return json.load(urllib.request.urlopen(request))["outputs"][0]["data"][0]
    except urllib.error.HTTPError as error:
        return None if error.code == 400 else rig.give_up(error)  # A refusal is fine.


missing = [""] if rig.CONTROL else [float("nan"), None, "<NA>"]
scores = {str(value): score(site="s1", segment=value) for value in missing}
wrong = any(got is not None and abs(got - right) > 1e-6 for got in scores.values())
rig.end(wrong, f"a missing segment scores {right:.3f} in predict, and over HTTP {scores}")
