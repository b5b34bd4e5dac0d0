#!/usr/bin/python3
"""An exported network's input `keys` is uint64. ONNX Runtime's Java API can make no such tensor: its only
64-bit integer is int64, which the runtime refuses there. A model with day levels cannot run without
`keys`, so no Java, Kotlin or Scala service can score it. The graph casts the keys to int64 anyway.
This feeds the real runtime what Java can, from Python.

Kind: cannot be used
Outside: github.com/microsoft/onnxruntime, java/src/main/java/ai/onnxruntime/OnnxJavaType.java, and issue 26260.
Cause: NetworkGraph::Build (src/serving/export/onnx_network.cc).
--control feeds the type that the graph declares.
"""

import random

import rig

rig.begin(120)
draw = random.Random(1)
for day in range(4, 15):  # Nights with weekdays give the model its day levels.
    rate = 0.2 if day % 7 in (2, 3) else 0.1
    times = (f"2027-01-{day:02} {draw.randrange(24):02}:00:00" for _ in range(5000))
    rig.write_rows(
        f"{day}.csv",
        ["click", "site", "ts"],
        ([int(draw.random() < rate), f"s{draw.randrange(9)}", ts] for ts in times),
    )
    model = [
        "--model",
        "deep",
        "--layers",
        8,
        "--workers",
        1,
        "--accept",
        "all",
        "--init",
        "m",
        "--out",
        "m",
    ]
    rig.must("train", "--data", f"{day}.csv", "--format", "csv", "--label", "click", *model)
rig.must("export", "m", "--format", "onnx", "--out", "network.onnx")
rig.write(
    "score.py",
    f"""
import numpy as np, onnxruntime
session = onnxruntime.InferenceSession("network.onnx")
rows, keys = session.get_inputs()
feed = dict(rows=np.zeros([1, *rows.shape[1:]], "f4"))
own = "u8" if {rig.CONTROL} and "uint" in keys.type else "i8"
try:
    session.run(None, feed | dict(keys=np.zeros([1, keys.shape[1]], own)))
except Exception as error:
    print("int64 keys:", error)
    try:
        session._sess.run(["prediction"], feed, None)  # As Java does, without Python's own check.
        print("(it does run without keys)")
    except Exception as error:
        print("no keys:", str(error).strip().rpartition("Status Message: ")[2][-60:])
""",
)
said = (
    rig.must("score.py", program=f"{rig.ROOT}/.tools/onnx/bin/python")
    .out.strip()
    .replace("\n", "; ")
)
rig.end(bool(said), said or "the network takes these keys")
