#!/usr/bin/python3
"""values.yaml says that serve.memory needs no room for two versions if the model is on a local volume
and owned by user 10001. But mapping needs mlock. The chart drops every capability, a pod cannot set a
ulimit, and stock containerd passes on the node's default of 8 MiB or less. So any real model is copied,
and a pod that is sized by that comment has no room when the next version arrives.
deploy.md mentions the limit, but not that it is this small.

Kind: wrong advice
Outside: github.com/kubernetes/kubernetes/issues/3595; github.com/containerd/containerd, containerd.service.
Cause: the comment on serve.memory in deploy/helm/nightjar/values.yaml.
--control: the process may lock memory.
"""

import os
import re
import shutil

import rig

rig.begin(150)
advice = re.search(
    r"((?: *#.*\n)*) *memory:",
    open(f"{rig.ROOT}/deploy/helm/nightjar/values.yaml").read().split("\nserve:")[1],
)[1]
if "unless" not in advice or "lock" in advice.lower():
    rig.end(0, "values.yaml makes no such promise")
rows = (
    [int(user % 7 < 1 + user % 3), f"u{user}", f"s{user % 3}"]
    for _ in (0, 1)
    for user in range(200_000)
)
rig.write_rows("day.csv", ["click", "user", "site"], rows)
model = [
    "--model",
    "deep",
    "--width",
    48,
    "--layers",
    8,
    "--min-count",
    1,
    "--categorical",
    "user",
    "--accept",
    "all",
]
rig.must("train", "--data", "day.csv", "--format", "csv", "--label", "click", *model, "--out", "m")
shutil.copy(rig.NIGHTJAR, "nightjar")
rig.call("chown", "-R", "10001:10001", ".")
user = ["setpriv", "--reuid=10001", "--regid=10001", "--clear-groups"]
user += ["--inh-caps=+ipc_lock", "--ambient-caps=+ipc_lock"] if rig.CONTROL else ["--inh-caps=-all"]
server = rig.spawn(
    [
        "prlimit",
        f"--memlock={8 << 20}",
        *user,
        "./nightjar",
        "serve",
        "m",
        "--listen=127.0.0.1:8000",
    ]
)
rig.until(lambda: "Serving" in server.err, 20, "the server")
megabytes = (
    sum(
        os.path.getsize(f"m/parts/{name}")
        for name in os.listdir("m/parts")
        if name.endswith(".weights")
    )
    >> 20
)
copied = [line for line in server.err.splitlines() if "not mapped" in line]
rig.end(bool(copied), f"{megabytes} MiB of weights: {copied[0] if copied else 'mapped'}")
